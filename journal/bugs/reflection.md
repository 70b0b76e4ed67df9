# An edit passed for a class that reflection finds

**Found by** an independent test of [the rules for code](unnamed-code.md).

**Symptom.** A constructor picked its model by `Base.__subclasses__()`, or from a loaded module by `__import__`, `pydoc.locate` or `sys.modules[name]`. After an edit of 1%, one table held both models.

**Cause.** None of these raises an audit event, and no code names the class.

| Lookup | Fix |
|---|---|
| `__import__` | If the stage's code has that name, the executor wraps the function, and records the module as for `import_module` |
| `pydoc.locate` | The module `pydoc` gets that wrapper as a global variable, so it also covers a library's call |
| `__subclasses__` | If the stage's code has that name, each class with a base in a loaded local module is recorded, as those of a registry are |
| `sys.modules` with a computed key | The same for each definition |

These are observations, so a table without them adopts them.

**Rejected.** Wrapping `__import__` in every executor: each import statement gets a frame, so all import errors would have one location, by which failures are told apart.
Recording the class of each live object after the construction sees any lookup, but would apply the coarser digest of the syntax to every ordinary program, and misses a class that a call finds.

**Cost.** Such a stage refuses an edit of a subclass that it does not use, until `on_change="replay"`.

**A library's own lookup** makes no event either, but the stage usually keeps its result. An instance refers to its class, so the executor compares the reference counts of the local classes and functions with those
after the stage's import, before each message. It skips the definitions that the client has reached from the stages' code, so ordinary programs keep the finer digest of the fingerprint.
A walk of the instance would take memory in proportion to the model, and miss a cached loader. The cost is one `getrefcount` per such definition and message.

An independent test of the worker found that only top-level objects were counted, so a factory's local class, a closure, a nested class, a static method and a function under `lru_cache` passed. These now count for their top-level
definition, the first two by the code objects that a live function holds. The client also sends qualified names, so a decorator's wrapper that the stage names keeps the finer digest. With 1,155 definitions, that is 100 more objects, and 23 instead of 21 µs per check.

**Not solved.** A factory whose result holds none of its code, such as an `nn.Sequential`, leaves no reference. Likewise, a class that a library finds, uses and drops leaves the process as it was, like one that nothing uses. Counting each local subclass of a library's class would refuse an edit of every unused `nn.Module`,
and seeing the call needs `sys.setprofile` on Python 3.11.

**Tests.** `test_edit_of_code_that_only_data_names_is_refused` in `tests/end_to_end/test_executed_code.py`.

**A failure that this fix caused.** On Python 3.15, an executor that imported `pydoc`, as `pyarrow.compute` does, raised `RecursionError`. The hook imported that module at its `import` event,
which `importlib` now raises too. It now waits for the `exec` event of the module's code. `test_type_of_a_value_does_not_depend_on_its_neighbors` shows it on that version.
