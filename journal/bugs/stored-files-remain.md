# Objects of `store_files` outlive their input

**Found by** a review of the documents. After `delete` and `vacuum`, an input's thumbnails remain.

**Cause.** An object is named by its content, and rows of any table may name it.

**Attempt.** A script deleted an input, and then the objects that no row of the table named, as `vacuum` would with no retention. That table
stayed correct. A table derived from it with `read_results`, and a backup of it, were each left with a committed row that named a missing object.

No check can prevent that. The table and the objects' directory were byte for byte the same before and after those two were made,
because a reader writes nothing and may have no right to. A directory per table, or reference counts, would not see them either.
Only the user knows all the tables that name an object, so the removal stays with the user: a leftover object can be deleted later, and a lost one cannot be restored.

**Test.** `test_deletion_removes_the_stored_files_of_an_input` in `tests/known_issues/test_storage.py`, expected to fail.

## Fixed by giving each object an owner

The attempt asked which tables name an object, which cannot be known. A contract can: an object belongs to one input of one table, like its rows, and a derived
table must follow a deletion within the retention, like a shallow clone in Delta. So the name is now `ROOT/OWNER/INPUT/SHA256.ext`. A deletion lists its ids in
`_headrace/files/deletions/` before its commit, and `vacuum` erases the directories of those that still have no outcome.

The hard part is an input that is processed again while a vacuum runs. Its put finds the old object, and the vacuum then deletes it.

| Option | Verdict |
|---|---|
| Erase only objects older than the deletion, while no job is unfinished | A vacuum that pauses after that check still deletes an object that a new row names |
| Overwrite in place of put-if-absent | The same: no store deletes conditionally on every cloud |
| A directory per job | Sound, and works during a job. But every replay and every reprocessed input would store its objects again |
| A generation that each deletion raises | Needs the generation in the commit, and constant across a job's restarts |
| **A generation that the vacuum raises before it checks for an unfinished job (chosen)** | A job either is seen by the check or sees the generation. It needs no clock, and names change only after an erasure |

OWNER is recorded per table URI. So a copy stores its objects apart and cannot erase the original's. A moved table looks like a copy, and its vacuum
names the directories that remain. Replay compares two names without their owner, input and generation, so tables of earlier releases and copies pass.

**Cost.** Equal bytes of two inputs are stored twice. Three reads of the table per executor, and a directory per input: 10,000 files of 20 kB to a local disk took 4.9 to 5.5 s instead of 4.3 to 4.6 with one
per input, and 4.2 to 4.8 s instead of 3.9 to 4.6 with 20 (three alternating runs).

**Tests.** `tests/end_to_end/test_stored_file_deletion.py`.

**Why a moved table cannot erase them.** A table was written at `/data/table`, with its objects in a bucket. `vacuum` runs at `/mnt/table` after a deletion, and `/data/table` does not exist on that machine.

| Situation | Correct answer |
|---|---|
| The table was moved, or its volume is mounted at another path | Erase the objects |
| The volume is a snapshot, and the original lives on another machine | Keep them, since its rows name them |

Bytes, inodes and change times are equal in both, so recording those would not help. In a bucket, a moved table equals a copy of the moved table, and only one of them may erase. Erasing in the second
situation loses committed data, so the objects stay and `vacuum` names their directory. Objects of release 187154c or earlier have no owner, so the first section applies to them.

**What an independent test broke.** A vacuum of a moved table forgot its deletions. A stage that kept only the key of a URI was refused by replay after each erasure. A cumulative
list of takedowns restarted the retention every week, so nothing was ever erased: now only the removal of an outcome restarts it. After an erasure, a replayed input still stores its objects once more.

## An input that has an outcome again

**Found by** an independent test of the operator's tools. A clip was deleted, redacted and processed again before the retention had passed, or it got an error entry. `vacuum` erased its old rows, kept the objects that only those had named, and forgot the deletion.

**Cause.** It skipped every input with an outcome, because the new rows can name the same objects.

**Fix.** For such an input, it erases the objects that are older than the deletion, unless their path or their bare digest occurs in the bytes of its current rows.
Later objects stay, since retained versions may name them. The comparison of times spans two stores, so skew can keep an object. If the input has rows and none names any of its objects, a later stage may have
encoded the URIs, so `vacuum` keeps all and names the directory.

**What failed.** An unchanged object whose URI a stage has encoded, beside another that it has not, looks unused and is erased. Raising the generation at each deletion closed that gap, because the next output then has objects of its own.
But the next replay stored the objects of other inputs again, which nothing erases, and it refused every unchanged pipeline that encodes its URIs. Such a pipeline is otherwise refused only after an erasure.
The generation also cannot replace the search, since a deletion's list can outlast a failed commit or a restore.

**Cost.** `vacuum` reads the rows of those inputs once for each root. The gap above is new, and needs a deleted input that was processed again.
