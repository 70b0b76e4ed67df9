# What an upgrade does with earlier fingerprints and saved jobs

## Tables of release 52cf5c4

That release hashed a library's object with its internals, a lock by the expression that creates it, and the order of an iterated dict. Later releases do not, so 3 of 56 tables refused their unchanged stage.

| Option | Result |
|---|---|
| Let replay decide a part that cannot be reproduced | A dict in an attribute or a default is in the part `code`, so an edit of the code would pass. Releases 52cf5c4 to 187154c also share one format version, so the later tables would lose their refusals too |
| Hash the internals of a library's objects, and nothing else | It matched 5 of 16 programs. A torch model also needs the order of its layers |
| Keep that release's whole analysis | About 750 lines, of which most repeat `BaseWalker` |
| **A subclass of `BaseWalker` with the differences** | Chosen. Its digests are alternatives that a job carries and no table stores. A match shows that the code and the values are the same |

All 41 test programs match, as scripts and as modules. So do a lock, a `ConfigParser`, a thread pool, two torch models and torchvision transforms.
Its rules for caches were first not reproduced, so an object whose calls overwrite an attribute without reading it was refused. [That one now is](bugs/saved-job-names.md). Counters, lists and dicts match.

The client does not know which release wrote the table, so every job pays. CPU seconds of `build_job_spec`, two alternating runs on loaded cores:

| The stage reads | Two walks | Three walks |
|---|---|---|
| Nothing | 0.002 | 0.002 to 0.003 |
| ViT-S/16 | 1.0 | 1.5 to 1.7 |
| A dict of a million keys | 3.6 to 4.2 | 5.5 to 5.8 |

## A job with nothing to do

A table adopted the state digests and the observed files only with an output, so a user needed a new input to protect it. Adopting them without a replay would trust an unchecked pipeline, and observe no file.
Now such a job replays its sample if the table has no state digests, and commits both if the rows are equal. The digests themselves mark that as done.
If the rows differ, the job succeeds with a message and adopts nothing: it has no row to refuse, and it succeeded before the upgrade.

## Keys in a refusal

A table has only the digest of a key that the code does not spell. Sending the keys with the job would put them into the coordinator's messages.
The client instead remembers the keys that it has hidden, and substitutes them in the error that it raises.

## Another version of Python

Executors segfaulted on the bytecode that another minor version had pickled. Each stage now carries its client's version, which an executor compares before it unpickles anything.

The saved jobs of earlier releases have no version. Failing them all would break the usual upgrade, which keeps Python. So an audit hook checks the opcodes and inline caches of each code object while such a job is unpickled.
That separates 3.11 from 3.15. It is no proof: a short function can have a valid layout in two adjacent versions, which were not tested.
A first attempt checked only pickles that name `CodeType`, and missed the functions in compressed variables.
