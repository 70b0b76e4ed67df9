# Stages ran with other values than the script's

**Found by** three independent tests of the Python client. In each form the job succeeded, with a module's default in every row.

| Form | Cause | Fix |
|---|---|---|
| A layer, an attribute or a hook of a model above 200 MiB | Only its arrays and top-level settings were compared | Layers, hooks and public settings four levels deep are compared, and the job names the model |
| A method of an object in a row reads a variable | A stage carried only what its own code reaches | It carries the variables of the classes of earlier stages and items, and restores them when a row first has that class |
| The default of a dataclass or named tuple | It is in the generated constructor, which was skipped | That constructor is compared too |
| A flag that the script set to True | Any True that the stage could assign was taken for the mark of a setup | Only a function that assigns the constant is a setup |
| `sys.modules[__name__]`, `__version__`, `threading.local`, `threading.Event`, an attribute of an enum's member | Each was skipped by its name or type | They are sent, or compared |
| A cached frozen dataclass, or a cached result of `parse_known_args` | Hashable results were taken for reproducible | Fields are checked, and results from the command line are sent |
| A subclass that `__init_subclass__` registers | cloudpickle builds an empty class before it finds the existing one, and the hook registered that | The existing class is looked up first |
| A module that is edited during `pipeline.run()` | Executors imported the file as it was then | Stages carry the text, and `pinned_sources.py` imports it under the original path |

**Rejected.** Restoring the variables of all earlier classes at the start would import a model's module in every later stage.

**Undone.** Constructors drew from the script's seeded global generators, so that a random projection was equal in all executors. An independent
test showed that executors then drew the same name for a scratch file, and 391 of 400 rows were wrong. Exempting draws inside strings left variants.
[bug-global-seeds.md](global-seeds.md) has the second fix.

**Cost.** Submission captures each class of an earlier stage once more. A local job holds its compressed sources once per stage; above 64 MiB of
source, edits still take effect.

**Test.** `tests/pipeline/test_program_values.py`.
