# What a stage's fingerprint covers

## Problem

A table knew only the stage names and `version=`. A second run with another `fps`, model argument or
closure value added rows of a second model to it, without a message. The digest has two duties that
pull against each other: it must differ whenever the output may differ, and it must be equal for
the same program, or a resume is refused.

## Options

| Option | Why it fails, or what it gives |
|---|---|
| Hash the pickle that workers get | It has file names, line numbers, set order, a random id per class and the address of each tensor's storage. A function of a local module is only a name in it. Not built. |
| Hash the source files | Misses closures and arguments, and any edit, even of `resources=`, refuses the job. Used only for a local module that the stage imports by itself, which the client may not have loaded. |
| Walk the objects; code by its bytecode | Bytecode differs between Python versions, and with line breaks (3.13 joins two loads only on one line). Kept for code without a source, such as `exec` and `python -c`. |
| **Walk the objects; code by its syntax tree** | Chosen. The 27 programs in `tests/pipeline/test_fingerprint.py` have equal fingerprints on 3.11 and 3.15. |

The source on disk can be newer than the running code, so a definition counts only if compiling the
file gives the same bytecode.

## Decisions within the walk

- **One stream of tokens, breadth first, with an index for each object seen before.** A digest per
  object needs either a rule for cycles or exponential time on a graph of sets.
- **Access paths.** `args.scale` counts, and `args.limit` does not. Otherwise every script with
  `argparse` would refuse a resume with other command-line options.
- **A variable that the stage's own code modifies does not count.** It is the state of a run, and `take` or a
  trial call must not change the fingerprint. Earlier versions inferred which of these were caches, from
  their initial value and from the parameters of their writers. The price is that only replay checks a
  cache that the script fills first. A part for a variable or function that only one of two fingerprints
  has is ignored, because the code decides which are read. The 38 test programs kept their digests.
- **Dict order, the names of functions and the state of a library's objects are left to replay.**
  52cf5c4 inferred from the syntax whether a dict's order mattered, and still missed keys that are no
  scalars. It hashed library objects whole, so an unchanged `transformers` pipeline could not resume.
  Arrays, data frames and the `state_dict` of a torch module are data, and still count. The price is
  that a reordered dict with a rare effect can pass both checks.
- **A random generator counts by its seed, and a start time is recognized by its value**: it lies
  between the start of the process and now. A list of function names had also excused
  `datetime.time(9)` and `random.Random(seed)`. A constant can equal the process id by chance, so such
  a part keeps its digest too, and matches if either that or the mark agrees.
- **Digests stay those of 52cf5c4 for ordinary programs.** A scheme number that left older tables to
  replay let changed code through when no committed input was in the manifest.
- **Libraries count by top-level package and name,** since `numpy.core` became `numpy._core`.
  Built-in stages count by the options that are not at their default, so a release can add options.
  A test pins one digest.
- **Paths** are relative to the directory that a module derives from `__file__`, and only if it does.
  Stripping the script's directory from every path would change an absolute data path's digest when
  the script moves away from the data.

## Wrong guesses

- Generated class members looked easy to skip by file name. `__annotate_func__` (3.14), the read of
  `__class__` for `super()` (3.12), the helpers of named tuples and the type of `dataclasses.MISSING`
  each differed between versions. Comparing two interpreters found them.
- Falling back to bytecode when the file had been edited seemed safe. It refused the second job of a
  running script after two comment lines were added above its stage. A moved definition is now
  matched by its instructions, and the first text that was read is kept.
- The test programs showed that `functools.cache` and `cached_property` in a script could not be
  sent to workers at all. The pickler now rebuilds them.
