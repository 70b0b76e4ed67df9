# A job held the client's environment, and secrets of unused classes

**Found by** an independent test of derived outputs and secrets.

**Symptom.** With `from os import environ`, `--state` held every variable of the client, including the cluster token, and the
stage read the client's values. A password that only an unused class of the script read was in `--state` too.

**Cause.** cloudpickle copies `os.environ` like any object. And every class of the script was sent with the globals of its
methods, so that a stage could load a pickle file of it.

**Fix.** `batch/pickler.py` pickles `os.environ` and `os.environb` by name, in stages, in `from_items` and in rows. The check of
changed variables also finds a reader under another name. An unused class is sent only if it has no data but numbers, or if the stage names
a function that can load a pickle. The values of environment variables are cut out of its pickle, and the executor inserts its own,
which a digest of 3 bytes verifies. At first such a class was not sent at all, and an independent test found that a pickled model with
`name = os.environ["MODEL_NAME"]` no longer loaded.

**Rejected.** Sending no unused class breaks every script that loads a pickle of its own model. Sending the class without its globals
turns a refusal by name into a `NameError` in each call.

**Limit.** A secret that is a literal or comes from a file is still sent with an unused class if the stage calls some `load`. A
copy such as `dict(os.environ)` is a variable that the stage refers to.

**Cost.** A stage that unpickles through a library function with another name fails with the name of the class that it must refer to. So does
one whose worker lacks the environment variable.

**Test.** `tests/pipeline/test_secrets.py`.
