# The fingerprint missed dict order, layers, enum members and settings in a local module

**Found by** three independent tests of changed pipelines.

**Symptom.** A second job added its rows after two keys of `CLASSES` were exchanged, `Tanh` replaced `ReLU`, `IMAGENET1K_V2` replaced `V1`, or
the script set `config.SCALE`, which the stage read through an import in its body, `fn_args` or `getattr`.

**Cause.** Each was left to replay, which sees neither a rare input nor a small change, and does not run without new inputs.

**Fix.** After the walk of earlier releases, a second one hashes these details into parts of their own. A table that lacks such a part
ignores it, and gets it with its next output. On the 41 programs that were compared, all parts of a55ee90 kept their digests.

- A dict's order counts unless all code that names it only looks up keys, or reduces it with `max`, `sorted` and the like.
  Counting every order would refuse an unchanged script whose dict is built from a set. The first version still refused one that
  iterates over such a dict. So in a program that iterates over any set, only an order that a literal of its source has counts.
- The names of functions and classes count if any code reads `__name__` or `__qualname__`.
- A layer counts by its class, hooks and, unless the stage calls `eval` or `train`, mode, and by the options that are not at their default. `repr` would change with the library.
- A module that the stage imports or passes on counts by the variables that its code names, or by all if a name is computed.
  Those that its import derives from `mkdtemp`, `uuid4` and the like do not count: the first version refused such a script in every run.

**Cost.** A dict that a library builds from a set, and that the stage iterates, is refused by name; sort it. So is any other variable with a
new value in each process that the stage reads through such a module, as it already was through `config.NAME`.

**Test.** `tests/pipeline/test_fingerprint_details.py`, and the `dict_order` programs of `tests/pipeline/test_fingerprint.py`.

**Regression,** found by an independent test of the clients. `transformers` installs forward hooks at a model's first call with `output_hidden_states`,
so `take(1)` before `run()` changed the fingerprint. Hooks that this library defines no longer count: `test_hook_that_transformers_installs_does_not_count`.

**Regressions,** found by another such test; release a55ee90 accepts both. An unchanged script was refused if its stage passed a dict in an unstable order, as from
Polars' `group_by`, to a function, or computed a name in a module with a per-run variable. Every argument counted as iterated, and every variable as read.

- An argument's own order no longer counts if the callee is a plain function that uses the parameter only with `[]`, `get` and `in`.
- Matching a computed name only with variables that have its constant parts was undone. An independent test showed that a setting which a private function reads then mixed two pipelines.

`tests/pipeline/test_fingerprint_unread_values.py` shows both. Still refused, in `tests/known_issues/test_fingerprint_refusals.py`: such a dict as
the argument of a method, and a computed name. The refusal for an order advises sorting the dict.
