# Executors had different random weights although the script had set a seed

**Found by** an independent test of the Python client.

**Symptom.** After `np.random.seed(0)`, a constructor drew a projection. Each executor had another one, and one table mixed them.

**Cause.** Each executor has its own global generators. The [first fix](bug-script-values.md) gave every constructor the script's states, so executors
drew one name for their scratch files, and it was undone.

**Fix, for torch only.** Its generator has the script's state during a constructor, since layers draw from it and names hardly ever do. Calls keep the
executor's own state, unless the constructor seeds it. For `random` and numpy the bug is open.

An independent test of that fix showed that `take` advanced the script's generator, and so changed the weights of a later job. `take` now restores it.
Seeds from 2^32 on, and negative ones, counted as drawn by the system. Now only those from 2^48 to 2^64 - 2^48 do.

**Failed attempt** (324a151). A constructor that had drawn from a seeded generator ran twice more from one other state, which showed the drawn attributes.
If they were only arrays and floats, a fourth construction got the script's states; names beside weights failed the job. Two independent tests broke it:

- A name that was only in an open file or a local variable went unseen, so executors shared a scratch file: 393 and 397 of 400 rows were wrong.
- A random warm-up beside any constant array repeated the constructor. That scaled cached weights three times, or failed the job.

**Rejected.** Refusing each constructor that draws would refuse any warm-up with random input. Comparing instances across executors
would refuse a model with an unused, newly initialized head.

**Not tried.** Constructing once, and refusing the job if an array of the instance is an affine image of the generator's own output. That cannot store a wrong
row, but refuses a warm-up input that the instance keeps.

**Limit.** The seed does not apply if torch is first imported in the constructor. A name that a constructor draws from torch is not unique.

**Test.** `tests/executor/test_seeding.py`, and `tests/known_issues/test_global_seeds.py`.
