# The workers of a job vote on files and libraries

**Problem.** One of four workers made a quarter of the rows wrong, and the job and `verify` succeeded.

| One worker has | Wrong rows of 800 | Inputs with right and wrong rows |
|---|---|---|
| Another safetensors file at the same path | 210 | 8 |
| Another version of a library | 217 | 11 |

A rollout that had reached two of four workers passed replay and committed 415 changed rows. Every release had version 0.1.0, and a55ee90 and 187154c the same protocol version.

**Decision.** A file, a constructor's set of files and a library are each an `Observation`. An executor waits until the coordinator has accepted it, and an accepted value holds for the job.

| Question | Options | Choice |
|---|---|---|
| Which value wins | The first; the client's; a majority | A stale worker is often the first, because its cache is warm. The client may have neither the file nor the library. So the table's record decides, and otherwise a majority |
| Who votes | Those that happen to read it; all workers of the stage | Only one worker may get the input that loads a file, so the coordinator asks all of them. One that lacks the file or the library abstains |
| How a constructor votes | Hash the proposer's paths; construct the stage | Workers may load from their own paths, and an old snapshot can remain in an updated cache. So a worker that is asked starts an executor. A constructor that reads no file waits for nobody |
| A constructor hangs | Wait for its timeout of 30 minutes; let it abstain | It abstains after two minutes. That can change which group wins, but mixes no rows |
| Libraries between jobs | Binding, like files; free | All workers upgrading is ordinary work, so the record only breaks a tie, and replay checks the rows. With the record as the reference, one forgotten worker would run the job alone |
| Which libraries | All that are installed; those that the stage imports | Machines of one stage differ in unrelated packages. A model of timm imports 62 top-level modules, and one of transformers 68 |
| The release | A vote; the coordinator's | The coordinator is a party to the protocol, so its digest of the source is the reference. The protocol version rose too, since earlier workers report no digest |
| A coordinator restarts | Commit each acceptance first; workers repeat them | A commit before replay has passed would record the files of a job that is then refused, and would delay each start. All workers, also the writers, know all accepted values, and repeat them before any bundle |

**Wrong guesses.** `_sysconfigdata` is not in `sys.stdlib_module_names`, so its source counted as a library, and two builds of Python would have differed. A job whose only worker had another release said that it waited for other jobs.

A device that returns NaN and a different environment variable are not observations. The check of a joining worker covers them.

**Tests.** `tests/coordinator/test_agreement.py` and `tests/faults/test_agreement.py`.
