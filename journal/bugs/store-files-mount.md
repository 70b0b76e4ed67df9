# `store_files` committed rows that named missing objects on a worker without the shared mount

## Found

An independent test of derived outputs ran two workers, of which one lacked or lost the mount. The job succeeded, and 65
to 876 of 1,500 rows named files that were only on that worker's disk.

## Cause

A put creates missing directories, and nothing compared the workers' directories.

## Fix

The first worker creates a marker `.headrace-RANDOM` in its directory and records the name in the table, with
put-if-absent. Every put checks the marker before, and the marker and the object after. A worker without it leaves the
job. The record lasts, so later jobs are checked too.

Rejected: a marker from the coordinator or the client, because only workers need the mount. Refusing to create a
directory breaks the first run of most programs.

If the directory exists nowhere yet, no worker can know that its view is the shared one. A worker waits 8 s if the
nearest existing parent is empty, as an unused mount point is, and 2 s if that parent is not on the table's path and
device, so that a worker with better evidence chooses. A table's first job whose only worker lacks the mount is not
detected. Buckets have no marker, which would need read permission.

## Cost

Three `stat` calls per object, two reads of the table per executor, and the wait above once per table. A worker that
stores files in a directory needs access to the table.

## Tests

`tests/pipeline/test_store_files_faults.py`

## Workers no longer create the directory

The waits of 2 s and 8 s guessed which worker had the mount, and a first job whose only worker lacked it still committed rows that named missing objects.
Now only the client of a local cluster creates the directory, since it shares every file system with its workers. That answers the objection above. If the
directory is itself an unused mount point, it exists. So a worker whose root file system is not the client's does not put the first marker on that file system.
A marker from the coordinator was the runner-up, but the coordinator would need the mount. The cost is one `mkdir` on a cluster. An unused mount point on another
local file system of the only worker is still taken for the mount.

## What a worker cannot decide

Two first jobs, each with one worker on another machine than the client, store files in `/data/files`. `/data` is a local disk of the worker, and `files` is an empty directory on it.

| Situation | Correct answer |
|---|---|
| The worker's machine exports `/data` to the readers of the table | Store the files |
| A shared volume should be mounted at `/data/files`, and is not | Refuse the worker |

The device, the type of file system and the content are equal in both. No second worker exists to compare with, and neither the client nor the coordinator needs the mount, so a marker of theirs would refuse the
first job too. `/etc/fstab` would show only some cases of the second, and none in a container. The test is `tests/known_issues/test_unused_mount_point.py`.
