# Process pools in a stage

## Problem

`multiprocessing` pickles a function by its module and name. The script's functions reach an executor by value, and `__main__.__getattr__` served them by name, so a pool worked only under `fork`, in a job.
Under `spawn` and `forkserver`, the default from Python 3.14, `Pool.map` never returned and `ProcessPoolExecutor` broke. In `take`, and for the first of two fused stages, the name led to another copy, and pickling failed.

| Option | Result |
|---|---|
| Make `fork` the default in executors | It helps neither an explicit `spawn`, which CUDA needs, nor `take` |
| Pickle the function by value with each task | Each task gets its own copy of the globals, so a variable that `Pool(initializer=)` sets is `None` in the task. It also sends a large global with every task |
| Send the script's definitions by name | Two fused stages have two functions of one name, and a pytest module has no name to import |
| Refuse, and ask for a module | The same code works outside a stage |
| **Number the definitions of each stage's pickle** | Chosen. A forked child has the list, and any other loads the pickle from multiprocessing's preparation data |

A child that loads the pickle also gets the variables of local modules and the library settings, so the script need not run again. It could not on a worker, and without a `__main__` guard it would start another job.
In `take`, the client has those variables already, so the first version omitted them, and a spawned child would have computed with a module's defaults.

It replaces `multiprocessing.spawn.get_preparation_data`, which is not documented. The tests run on the oldest and the newest supported Python.
