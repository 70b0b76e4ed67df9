# Giving executors the client's state of local modules

## Problem

Executors imported local modules from their files. After `config.SCALE = args.scale` a stage used the
default, and after `load_state_dict` on an imported model it used random weights. `take` gave the
right values, and the fingerprint described values that no executor had.

## Options

| Option | Result |
|---|---|
| Pickle local modules by value | Fails for any lock or client in a module. Not built. |
| Always assign the client's values | Copies break sentinels and default arguments of modules that nobody changed. Not built. |
| Find changes on the client with an import hook | Misses modules imported before `headrace`. Not built. |
| Find them with a second import in a subprocess | Adds the import time of torch and of the model to every job, and repeats side effects. Not built. |
| Compare digests in the executor, and refuse | Correct, but refuses ordinary scripts. Kept for values that cannot be sent. |
| **Send each readable variable with its digest; assign it only if the executor's differs** | Chosen. An unchanged module stays exactly as imported. |

## Decisions

- **Functions and class members are variables too**, so patches and edited files need no rule. A
  function is sent by value, but bound to the executor's module instead of a copy of its globals.
- **A value refers to other variables by name.** Otherwise a changed `CONFIG` would hold a copy of
  the module's sentinel, and `is` would fail.
- **A container that cannot be sent is divided into its members.** So `MODEL.threshold = 0.7` arrives
  although `MODEL` holds a lock or a gigabyte of weights.
- **A client or session is compared by its type and public settings**, because its internals hold
  counters and addresses. Two SQLite connections have no visible difference, so a statement
  `module.NAME = ...` in the calling code also refuses the job. One that the stage's code assigns
  is left to an executor that has none.
- **`take` runs in the client's modules.** Undoing its changes would reset a flag but not the array
  that the flag guards, and importing again repeats side effects. So variables are collected before
  and after it, and a job gets the earlier state of those that have not changed since.
- **Random generators.** numpy keeps the seed, and 128 bits mean that the system chose it.
  `random.Random` keeps none, but its initialization can be inverted until the first draw, and repeats
  the words of a seed. Reseeding every generator would give each executor another random projection.
- **A pickle of a script's class** looks in `__main__`, so the script's classes always go with a stage, and
  load on demand. Its functions go only if the stage refers to them, because `main()` reaches the whole
  program. The first version sent both if the stage had a name such as `load`, and needed two more rules to
  limit that guess.
- **A nested function carries a copy of its globals**, unless executors import its module for another reason,
  or the copy cannot be pickled. Always binding it to its module made each executor import a driver that it
  did not need.

## Changes that no digest of a variable shows

A review by another model found five ways in which a stage still used a default without a message.

| Change | Options | Chosen |
|---|---|---|
| `configure()` rebinds a connection | Refusing every unpicklable variable that a function can rebind refuses modules whose `configure` was never called. Following the calls of the script's frames misses earlier notebook cells | An import hook records the objects of each local module, and identity decides. Modules that precede `import headrace` are recorded at that import |
| A setter of OpenCV | No general method reads the state of a native object | `getX()` is compared for each `setX`, for OpenCV only: another library's getter may have effects |
| A result of `functools.cache` is modified | Calling the function in each executor for each cached key loads models that the stage may never use | Mutable results are sent with the function. Immutable ones, such as the name of a device, are computed again |
| `del config.NAME` | Deleting every name that the client lacks removes what a module binds only on a machine with a GPU | Only names that the module's or class's body binds unconditionally |
| `os.environ[NAME] = ...` | Sending the value would put each key of `load_dotenv()` into the coordinator's state | `/proc/self/environ` shows what the script changed; those that the stage names are variables that cannot be sent |

## Cost

Seconds for `run()` with one input; three alternating runs on two cores of a loaded machine.

| Unchanged variable of a local module | 52cf5c4 | With the comparison |
|---|---|---|
| A number | 1.26 to 1.30 | 1.19 to 1.34 |
| A dict of 500,000 lists | 8.4 to 10.6 | 8.0 to 8.6 |
| ResNet-50, 100 MB, sent | 7.0 to 10.6 | 9.5 to 12.1 |
| Linear layers, 530 MB, only compared | 6.8 to 7.8 | 6.4 to 8.8 |

A value is sent whether or not it has changed, because only the executor can tell. Submitting large
values only after a refusal would save that transfer, but needs a client that stays connected.

## Start-up

Seconds from submission to the first call, as medians and ranges of five alternating runs on a shared machine. Both
local modules hold an unchanged buffer of 4 MiB.

| Stage | 52cf5c4 | b96cbed | a303318 |
|---|---|---|---|
| A function of the script | 0.05 (0.05 to 0.13) | 0.08 (0.07 to 0.14) | 0.07 (0.04 to 0.14) |
| A nested function of a driver module | 0.16 (0.13 to 0.20) | 0.35 (0.27 to 0.43) | 0.13 (0.10 to 0.14) |
| A class of a local package | 0.13 (0.11 to 0.15) | 0.27 (0.21 to 0.32) | 0.13 (0.11 to 0.15) |
| `startup_s` of `benchmarks smoke` | 0.54 (0.38 to 0.74) | 1.42 (1.30 to 1.55) | 0.76 (0.64 to 0.82) |

Copying a nested function's globals, together with parsing less, took its case from 0.40 to 0.23 s. Compressing the
variables took it to 0.13 s, on a quieter machine. That buffer is all zeros; 100 MB of random weights shrink by only 8%,
in 0.18 s. Without the import of `tempfile` and a copy of the buffer in each executor, `smoke` then took 0.62 s (0.53
to 0.73) against 0.58 s (0.54 to 0.95), in seven runs each.

## Size

`pipeline/` had 2,232 lines without any of this, and 3,515 with it. The aim of a redesign was 2,300, and it reached about
3,370. The builder and the built-in stages are 1,080 of them, and the fingerprint with its helpers about 1,130.

| Smaller design | Why it was not built |
|---|---|
| One walk for the fingerprint and the variables | The fingerprint must keep its stored digests, and ignores dict order and the internals of libraries. The comparison needs both. They share the traversal and the resolution of reads |
| Digests at the end of each import, so that the client sends only changes | Scripts change a module before they import `headrace` |
| One pickle of everything, always assigned | It replaces the singletons of libraries, and objects whose pickle drops state, in programs that changed nothing |
| Match unpicklable objects by their type, instead of dividing their container | Two connections could be swapped without a message |
| No import hook (about 100 lines): refuse a session that any function can assign | It refuses each wrapper with a `load` or `close` method |
| No cached results (about 130 lines): refuse a filled cache | It refuses each script that calls `get_settings()` before it submits |

## Wrong guesses

- Assigning every difference gave all executors the client's `mkdtemp()` directory, in which they
  overwrote one another's files, and a `_ready = True` without the setup that it stood for. Digests now
  mask a process's own temporary names, and such a flag is not sent alone.
- Treating each module in a stage's pickle as wholly readable sent unused variables. A module now
  counts whole only if code passes it on or imports it inside a function.
- The deep digest of a `transformers` pipeline differs between two processes. Such a value is merely
  assigned, but one above the size limit would be refused, so it counts by its arrays and settings.
- Walking a dict of 500,000 entries in Python, on both sides, doubled a short job (5.3 to 7.0 s became
  9.9 to 12.0 s). Long containers of built-in values now count by their pickle.
- The first import hook took every module outside `site-packages` for a local one. With torch in a directory of
  `pip install --target`, its import took 27 s instead of 3 s. It now asks once for each top-level package, and visits at most
  2,000 members of a module. Recording all of torch, as in an editable install, adds about 1 s.
- Deleting each name that the stage mentions and the client lacks needed no syntax tree, but also deleted what only a
  worker's import binds, such as an optional dependency.
