# A local file that was replaced with the same size and time kept its old output

## Found

An independent test extracted a second archive with a constant member time over the first. `read_files` skipped the
input, and the table kept `cat` where the file said `dog`.

## Cause

The version was the size and the modification time.

## Fix

Only the content tells a replacement from a copy, since both change the inode and the change time.
`_headrace/file-digests` holds each file's first and latest digest. A file is read again when its inode or change time
differs, and its version gains the latest digest if that is not the first. So existing versions stay valid, and the
object may be written before the job owns the table.

Rejected: a digest in every version, which would reprocess existing tables and read the whole collection at each start;
the change time, which a copy changes; samples of the content, which miss an edit in the middle.

The coordinator cannot read 80 TB, so a job spends at most 10 s on new files whose time is a whole second, as from an
archive, and 1 s on others, up to a million files. Later jobs continue.

Files beyond that time were not checked at all. Now the table has their change time, and a digest of 16 blocks of those that are too large. A new change time
is a replacement, unless so many files have one that it looks like a copy, and neither the file's sample nor any file's digest differs. The limit of
100 files or 1% bounds the work that `chmod` or the restore of one directory wastes. In 100,000 files, replacing the last now changes one version, and `chmod -R` none.

Open: many files are replaced or copied at once, and the only differences are in bytes that no job has read; or the table tracks a million files already. Digests from workers were
not built, because they would not close this: a decoder that samples frames reads only parts of a file, and Headrace does not see what a stage reads by path.
Without an earlier read, a replaced file and a copied one have the same metadata, so no rule separates them. One core digests 1.4 GiB/s from the
page cache, so removing the limit would delay a job on 80 TB by at least 14 hours.

## Cost

Listing 100,000 files of 1 kB on a local disk took 3.4 s at first and 1.9 s later, against 0.9 s (one run each). After a
copy, the files with digests are read once more, or twice if others have none. The change times did not measurably slow that listing
(3.0 and 3.4 s against 3.2 and 3.4 s, one run each), and take 48 bytes per file. A stage that links or `chmod`s its input can have it processed again,
and with each job also the inputs that replay ran. An independent test found that samples took the time of later files' digests, so they have a limit of their own.

## The redesign: a new stamp is a change

The open cases above came from a guess: that many new change times are a copy. No rule separates a copy from a replacement without a
digest, so the engine no longer decides it.

| Option | Verdict |
|---|---|
| Size and time are the contract, as in rsync | Needs no state, but the archive above silently keeps a wrong row |
| Every new inode or change time is a change, as in Git | Right, but a restore of 80 TB silently computes everything again |
| The same unless a digest is equal, and a refusal above 100 files and 1% (chosen) | The limit only chooses between spending time and asking, so it cannot give a wrong row |

`"keep"` records the new stamps only for such a mass change. Below the limit it still reprocesses, because it may have been passed for the pipeline.
The samples, the majority rule and the limit of a million files are gone. The inode now counts for files without a digest too: swapping two
directories keeps the change times of their files. A file system that renumbers inodes is then refused after each mount, and needs a manifest.

Two more gaps showed while writing this. An entry was reset when the size or time changed, so a third file with the first size and time
got the first version again, although the job in between may have committed nothing. Now each change gets a suffix from its stamp.
And an error in reading or writing the entries was ignored, which turned the check off. It now fails the job.

A table that has no stamp for a file, as one of an earlier release, takes the file as it finds it.

Listing 100,000 files of 1 kB took 3.3 to 3.8 s, against 3.1 to 3.6 s before (four runs each, on a shared machine). With 10 million stored
entries, loading and saving them took 2.2 s and 1.3 GB at the peak (one run).

## Tests

`tests/sources/test_replaced_files.py`
