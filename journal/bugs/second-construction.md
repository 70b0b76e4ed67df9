# A model in a filter was constructed again, slowly or with other weights

[One construction per process](../stage-state.md) has replaced the mechanism and the tests of this entry.

**Found by** independent tests of [bug-filter-state.md](filter-state.md), whose regressions these were.

**Symptom.** Each repeated call, restarted input, control and replayed input loaded the model of a `filter` or `flat_map` again. And if its constructor drew from a
module's seeded generator, or scaled cached weights in place, the second weekly job stored other values in up to 290 of 400 rows.

**Cause.** Nothing showed that an instance had no state, and a second instance was assumed to equal the first.

**Fix.** `executor/instance_state.py` computes a checksum of every object that an instance can reach. If that is as after its construction, the instance serves as a new one.
Unlike the earlier searches, it takes nothing on trust: a native type that it does not list, or over 100,000 containers, make the digest incomplete, and the stage is constructed again.

For a class that uses a local module, each later instance must also have the arrays, tensors and numbers of the first. Otherwise the executor is replaced, and the
constructor counts as one that [works once](constructor-runs-once.md).

The same test then found constructors that insert a label into a module's list, fill a database that is named by the process id, or lock a file. So a later construction must not
change the length of a module's container either.

**Failed attempt.** A constructor that names `getpid`, `flock` or `lockf` was never repeated. An independent test showed that a filter which logs its process id then did not finish
before `window`, so that rule is gone. With a file per process, a second construction can therefore still give wrong rows.
The comparisons can stall such a filter too, if it has both a counter and a number that differs in each construction. Omitting them before an ordered stage lost up to 927 of 1,000 rows in the
next test, and skipping tensors that may be mapped skipped all of `torch.load`. Both were undone, so the digest reads the pages of a mapped model.

No check sees every such effect. So an attempt that needs a new main instance, as after a replay, now gets a new executor. A second construction computes committed rows only for a repeated call,
for the calls after it in a large stage, and for a restarted input of a small stage.

**Attempts to remove the second construction.** Each was built for small stages and run once on two cores. Each was undone.

| Job | Now | a55ee90 | Every class counts as constructed once | A pickled copy of the unused instance | A subprocess for each temporary instance |
|---|---|---|---|---|---|
| The constructor appends to an environment variable: wrong rows of 100 | 1 | 0 | 0 | 0 | 1 |
| It appends to a file of its process: wrong rows of 100 | 70 | 0 | 0 | 0 | 0 |
| A limit per key in `self`: lost rows of 75 | 0 | 5 | 5 | 0 | 0 |
| Seen keys in a directory that the constructor creates: lost rows of 100 | 0 | 5 | 5 | 5 | 0 |
| A deduplicator before an ordered stage, 9,000 rows, 1% of failed calls | 0.6 s | 0.3 s | over 40 s | 0.5 s | 6.6 s |
| A filter with a counter before a model that loads for 1 s, 1,000 inputs, 2% invalid | 1.6 s | 1.3 s | over 40 s | 1.4 s | over 60 s |

The second and the fourth constructor both store a path. One needs the first instance's file and the other a new one, so a copy only exchanges one wrong answer for another.
A new process serves both, if it also gets the worker's environment. But one invalid input needs many instances, for its repeated calls, restarts and controls, and a second process of a large stage may not fit in the budget.

**Alternating segments.** In an independent test, a filter with `resources` and a counter was constructed over 100 times in a replay of long inputs: once at each switch between a control
and another attempt. Only an attempt's first segment now causes that. Later segments share the instance, so a filter can drop a duplicate of a control's row, which the table has already.

**Rejected.** A digest of the instance's pickle: `__getstate__` omits state, and a library's reduction copies its weights. Restoring the generators for the second
construction: two instances would draw one name, as in [bug-global-seeds.md](global-seeds.md).

**Cost.** The start of an executor, with its imports and fused stages, where a main instance was constructed. One pass over the weights at the start and for each such event: 0.09 s for ResNet-50, and 0.62 s for ViT-base. A class in a local module that keeps a duration or
an unseeded array gets a new executor for each control.

**Limit.** A cache or a counter is state, so such a model is still loaded again. That cannot be fixed from outside: a cache and a limit per key give equal results until the limit
is reached. A constructor that differs only in text or native objects passes the comparison. A limit per key in a stage that is constructed once counts a failed call.
The new checks put more stages in that group, which a second instance had served correctly. That needs an error after the count, whereas the wrong weights needed no fault.

**Test.** `tests/executor/test_instance_state.py`, `test_model_whose_calls_change_nothing_is_loaded_once` in `test_instances.py`, and
`test_constructor_that_changes_its_module_gives_all_rows_one_weight` in `tests/end_to_end/test_stage_processes.py`. `test_filter_reloads.py` and `test_module_state.py` in `tests/known_issues` show the limits.
