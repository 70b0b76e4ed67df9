# The layout of the manual

**Problem.** At 226379c the README and 22 pages of equal rank had 37,431 words (`wc -w`). They matched the code, but as a specification of edge cases.
Known issues were 60% of the README, so a new user read the product as unsafe, and many rows needed the source to be understood. At 187154c, half of `api.md` described
fingerprints and pickling. `guarantees.md` had the retry algorithm with its thresholds, so each tuning changed a promise. Of 212 journal entries, 142 were about single bugs.

| Option | Outcome |
|---|---|
| Keep the pages, and add an introduction | Not tried: it adds words, and leaves thresholds in the promises |
| Only sort the pages into a guide, a reference and internals | Done first, in 8d9e370, so that moves and cuts are separate commits. It cut nothing: 37,484 words |
| Generate the API and CLI pages from docstrings | Not tried: it needs a build step or checked-in output, and `help()` and `--help` already print that text |
| Fold each bug's entry into its test's docstring | Rejected: the options and wrong guesses do not fit there. The entries moved to `bugs/` |
| Sort the pages, and state each rule once, without its detection | Chosen: 21,780 words |

| Part | For | Words |
|---|---|---|
| README | A first run, and the four known issues that ordinary use can meet | 696 |
| `guarantees.md` | Five promises, whose only threshold is that of P5, and their assumptions | 522 |
| `known-issues.md` | Every open bug, with a link to its test | 1,169 |
| `guide/` | Tasks and rules | 3,169 |
| `reference/` | Names, formats and limits | 9,785 |
| `internals/` | Mechanisms, tuning and figures | 6,439 |

**What left the manual.** A number stays if a user can hit it or must plan for it, such as a size limit. One that only tunes a detector, such as the schedule of the
probes of batch order or the timers of a takeover, is in the code and in its journal entry. Detailed runs of earlier commits moved unchanged to the entries of their subjects, and the
benchmark pages keep each result, method and missed target. The calculated sizing example went, because the measured run on 300 machines has the same rate.

**What the first draft got wrong.** A search of the code, the journal and the changelog for a sample of 28 cut facts showed that cutting by kind is not enough: the script's subclasses
missing from `__subclasses__()`, and the upgrade of HTTP shards that were stored by size, were found nowhere else, and returned. Merging two rows of the order of jobs had made a waiting job fail.

**Linking the tests** found three `xfail` tests without a known issue (a JPEG trailer, timestamps of joined MPEG-2, a large integer among floats), and one whose behavior the manual had described as intended (late timestamps).

## A second cut

**Problem.** By d6d321cc, new features had brought `docs/` to 29,500 words and the changelog to 8,200. Each had added its own detection rules to the guide, and its own rows to an unordered table of 32 upgrade steps.
Two of the README's figures, 0.94 and 0.93, were on no benchmark page, because the page had been measured again and the README had not.

| Pages | Before | After | How |
|---|---|---|---|
| `guide/` | 5,600 | 4,300 | Exact limits moved to the reference. The rules by which the desired workers are computed are only in the code |
| `internals/` | 9,300 | 7,400 | The failure policy names its modules instead of their constants. Runs of commits that were 850 or more behind moved to [throughput.md](throughput.md) |
| `reference/` | 12,400 | 13,100 | It gained the guide's limits. Nearly every sentence is a format or a limit that no docstring has, so it was not cut |
| Changelog | 8,200 | 5,400 | Steps for every user first, and the others by subject. A fix that needs an action is an upgrade step |

**Wrong guess:** that repetition had caused the growth. Little was stated twice, so the manual shrank by only 7%, with a new glossary. A much shorter one needs fewer rules in the product.

**The README's tests** took 350 s on two cores of a busy machine, with 612 s of CPU. Eleven modules that run many seeds, whole jobs or second interpreters had 39% of the tests' time.
With the marker `integration` on those, three runs took 267, 326 and 257 s, with 458, 610 and 469 s of CPU. In the slow one, four tests of JPEG scaling took 119 s instead of about 4.
That did not recur. BLAS threads that spin on shared cores were suspected, but those tests alone took 3 to 6 s with one thread or two.

## Terms

| Term | Its meaning | What else it named |
|---|---|---|
| Part | A range of a long input's output | A Parquet file of a manifest (*fragment*), a file of the sorted index (*SSTable*), rows of a batch (*row slice*), a digest in a fingerprint (*component*), and one of several joined *recordings* |
| Position | An input's row number in the manifest | A stream's time (*timeline*), and an *offset* in a file |
| Partition | Rows that share a key or its hash | A *network partition* |

Hash partitions kept the word, because its alternatives, bucket and shard, already name a store and a tar file. The event kind `partition` is public, and stays.
So do other programs' terms, such as the parts of a multipart upload or of a URL.

`table/` had a cycle of five modules that existed only under `TYPE_CHECKING`, through the alias `ManifestBatch`. Its subpackages still import each other, such as `commit` and `index`, which both need the records.
