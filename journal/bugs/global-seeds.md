# Executors had different random weights although the script had set a seed

**Found by** an independent test of the Python client.

**Symptom.** After `np.random.seed(0)`, a constructor drew a projection. Each executor had another one, and one table mixed them.

**Cause.** Each executor has its own global generators. The [first fix](script-values.md) gave every constructor the script's states, so executors
drew one name for their scratch files, and it was undone.

**Fix, for torch only.** Its generator has the script's state during a constructor, since layers draw from it and names hardly ever do. Calls keep the
executor's own state, unless the constructor seeds it.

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

**Fix for `random` and numpy: a refusal.** A draw may be a weight, which must be equal in all executors, or a name, which must differ, and the failed attempt shows that no
analysis tells them apart. So the rejected refusal was adopted, in a narrow form: the script has seeded the generator, and the constructor advances it, and neither it nor one of the stage's modules sets a seed.
The remedy is one line, `seed(0)` or `seed()`. A random warm-up in a seeded script needs it too. None of 14 imports and model loaders that were tried draws. Applying the seed, as the runner-up, makes names collide.

After a draw, the state of `random` no longer shows whether it came from a seed. Counting every used generator as seeded would refuse a script because a library has drawn a retry delay. So the package
records the state when it is imported, and a generator counts as unseeded if that state has no seed and leads to the current one. numpy discards its `SeedSequence` in `seed`.

**Failed attempt.** The executor first replaced the two `seed` functions to record their calls. An independent test showed that a module with `from numpy.random import seed` kept the replacement, and then differed from the client's.

**Fix for a seed after a draw.** The executor used those two tests too, at the constructor's end, so a later seed hid a draw, and so did 8 million draws. It now watches the objects behind the global
functions instead: `random`'s generator gets a class that intercepts `seed` and `setstate` below the bound methods, and numpy gets a bit generator that does. Each seed first compares the state with the last unseeded one.
That also finds a draw after a temporary seed has been undone.

**Fix for a copied state.** A constructor that copied the global state into a generator of its own drew nothing from the global one, and got other weights in each executor. A read of the unseeded state now counts
as a draw, unless the constructor restores that state, as a temporary seed does. Refusing every read would have refused that common idiom.

**Limit.** The seed of torch does not apply if torch is first imported in the constructor. A name that a constructor draws from torch is not unique.
Draws in calls are never seeded, also those for weights that a function creates lazily: they cannot be told from an augmentation, which must differ between executors. The guarantees state that.

**Test.** `tests/executor/test_seeding.py`.
