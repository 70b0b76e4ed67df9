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
