# An unused function refused a job if the stage imports its module in a function

**Found by** an independent test of weekly use.

**Cause.** The client may not have imported such a module, so the fingerprint had the syntax of each file that the import can execute.

**Fix.** A second walk hashes those files without their `__main__` blocks, and without the top-level functions that no remaining code names. Its digests are alternatives to the first walk's,
so a table of release ab58ba4 still matches. A function stays if its definition runs code, as a decorator does. All stay if the code passes a module on, reads a scope, or can run the module as a program.
A pickle or an import by a string can name any of them, and [the executor records that](unnamed-code.md).

**Cost.** Such a stage is walked once more: `build_job_spec` took 0.76 to 0.86 s of CPU time instead of 0.54 to 0.64 with a dict of 200,000 keys.
With a local copy of timm it took up to 44 s instead of 33 to 38. The walks repeated the search for each file's imports, and with a cache for that it takes 13 to 17 s.

**Not solved.** An unused class can be registered by its base or its metaclass, which the syntax does not show. An unused method can be called by a library under a name that no local code has, as `forward` is.
Omitting either would let a real change pass.

**Tests.** `tests/pipeline/test_unused_functions.py`.

## Undone

An independent test showed 11 programs whose edit of a called function then passed as unused, so that two versions shared a table. Several need no reflection:
`import pkg.ops` in one function binds `ops` in the package, where another function of the stage uses it. A needless refusal is the lesser bug, so the fix and its tests were reverted.
`test_edit_of_a_function_that_another_function_has_imported_is_refused` in `tests/pipeline/test_package_attributes.py` keeps that case.
