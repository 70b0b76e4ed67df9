# A forked child became a second executor

**Found by** an independent test of the worker: a stage's child called `sys.exit(0)`, and its valid input got a `SystemExit` entry.

**Cause.** The runner caught the exception in the child, and reported it on the channel that both processes share. A child that raised an
ordinary error repeated the call, and one that returned wrote its row into the parent's output block.

**Fix.** A fork handler marks the child. Wherever a stage's code returns, yields or raises to the engine, a marked process exits as the interpreter would.
A flag replaces a comparison of process ids, which would cost a system call per row.

**Cost.** Two function calls per row of a fused stage.

**Test.** `tests/end_to_end/test_stage_forks.py`.
