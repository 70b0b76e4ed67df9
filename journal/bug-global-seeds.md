# Executors had different random weights although the script had set a seed

**Found by** an independent test of the Python client.

**Symptom.** After `np.random.seed(0)`, a constructor drew a projection. Each executor had another one, and one table mixed them.

**Cause.** Each executor has its own global generators. The [first fix](bug-script-values.md) gave every constructor the script's states, so executors
drew one name for their scratch files, and it was undone.

**Fix.** `executor/seeding.py` checks what the draws are for. The constructor first runs with the executor's own states. If it has drawn from a generator
that only the script has seeded, and its instance holds arrays or long floats, it runs twice more from one other state. The values that repeat only with
the state are drawn.

| Drawn values | Result |
|---|---|
| Only text and integers | They stay unique |
| Only arrays, lists of numbers and floats | A fourth construction gets the script's states |
| Both kinds, or a plain result of `random()`, which may be either | The job fails, and names the attribute |

The generator of torch always has the script's state during a constructor. Every pretrained model draws from it, so a check would load each one three times.

**Rejected.** Refusing each constructor that draws would refuse those models, and any warm-up with random input. Comparing instances across executors
would refuse a model with an unused, newly initialized head.

**Cost.** Up to four constructions in each executor, for such a stage. If its constructor works only once per process, the job fails with the remedy.

**Limit.** Weights still differ if they are single integers, are drawn in a call, are in a native object, a module or a torch layer that numpy
has filled, or if torch is first imported in the constructor. A name that a constructor draws from torch, or beside its weights without keeping it, is no longer unique.

**Test.** `tests/executor/test_seeding.py`.
