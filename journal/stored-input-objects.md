# Stored inputs as immutable objects

`replay.json` was overwritten outside the commit. A fenced job could write a deleted input's row back, and a loop that read the index again after each write left a window for a crash.

| Option | Verdict |
|---|---|
| Put the rows in the record | Rejected. Records are copied into snapshots, and a deletion would have to erase those |
| A field in each change that names an object | Not built. It saves two snapshots per job, but each kind of commit would have to carry it |
| An object with an id of the record chain, which the summary names | Chosen. A fenced job's object has a lower id than the head whenever it is written, so jobs and `vacuum` delete it by the rule for records |

The object is now written before its commit, so the values that it shares with the output are read from the bundle's files instead of through the index.

WebDataset samples were not stored, because a changed shard fails a job. They are now replayed if the shard has its recorded version. The bounds of a segment in a CSV
manifest are text, and are stored if they are short numbers. A signed URL is still not stored: it is a credential, and expires.

## When the sample is stored

A job stored its sample with its first output, and with a commit of outcomes that was also the job's last. Five tests on a local cluster showed what that missed.
A job that finds no stored input with rows commits its own rows unchecked, and only its message says so.

| Case | Effect on a later job with only new inputs | Remedy |
|---|---|---|
| A table of `hr.combine` commits its last outputs before another | A changed service was accepted if the first commit had no rows. A changed object was refused, for lack of a digest | The empty final commit stores the sample too |
| A job is cancelled, and its first commit had no rows | A changed service was accepted | The first commit with rows stores the sample again |
| A job, or its last run, commits no row, and 1 of 101 inputs has any | The same: evenly spaced inputs replaced the one with rows | The inputs with rows of the job's own replay are stored |
| A job is cancelled, and one of its objects changes | Refused | Open. Digests at the first commit would delay it by a read of every stored input's object, which was not tried |
