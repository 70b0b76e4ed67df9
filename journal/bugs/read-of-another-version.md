# An outcome was stored under a version that the job had not read

**Found by** independent tests of the core and of the clients.

**Symptom.** A listed file waited in the backlog of a watching job. `cp -p` copied it again, and a worker read the first half. The table kept those rows for ever, since every later
listing had the stored version. So did an S3 object that was replaced and restored within one poll interval, and a local file in an ordinary job.

**Cause.** A commit stored the version of the listing. Nothing compared it with what was read, and `FileStamps` forgave the new change time because the digest was equal again.

**Fix.** A listing of `read_files` has each file's time of last write, which no copy preserves: the change time, or the bucket's `LastModified`. Before a commit, `RewriteDetector` looks at each file again.
If it is missing, or its version or that time differs, the outcome gets a version that no listing has, so the next poll or job replaces it. No job is refused, and a crash after the commit loses nothing.

| Option | Why not |
|---|---|
| `fetch` compares the size and the time or ETag | It misses stages that open `uri` themselves. Workers with copies of a directory have other times than the coordinator. A mismatch would be a failure, which can end as an entry under the same version |
| Forgive an equal digest only if the stamp changed after the commit | The copy that restores the file can end after the commit |
| **The coordinator checks at the commit** | Chosen. It compares two views of one machine |

**Cost.** One `stat` per committed local file: 6 to 7 µs of CPU time with 100,000 cached files, whose listing takes 34 µs each. A watching job on a bucket makes one listing per commit, or one lookup per input if they are under a tenth of its inputs.
A `chmod` or a new link between the listing and the commit runs the input again. An ordinary job ignores those that precede the input's lease by over two minutes, so that a backup with hard links does not cost its backlog.

**Not covered.** Ordinary jobs on a bucket, for which a request per input would slow the commits, and the objects that a manifest names. For both, inputs are assumed to be constant.
A store with whole seconds hides two writes within the second of the listed one, a pattern that names a single object has no time, and an NFS client may report cached attributes.

**Tests.** `tests/coordinator/test_rewritten_inputs.py`.
