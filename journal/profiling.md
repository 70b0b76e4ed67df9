# Profiling a stage of a running job

**Problem.** A user who wanted to know where a stage spends its time needed a shell on a worker, the pid of an executor, and py-spy. That py-spy ran outside the budget, and mixed fused stages.

| Decision | Options | Choice and reason |
|---|---|---|
| Pausing | py-spy stops the process with ptrace for each sample, or reads its memory with `--nonblocking` | `--nonblocking`. A stop would need exemptions in the timeout, the stall detector and the gate, whose suspended calls ptrace interrupts. The price is torn stacks: 1 of 251 samples in one run named the fused neighbor's function. The first test demanded none, which was a wrong guess |
| Which processes | All children of the fork server with `--subprocesses`; one py-spy per executor; one executor at a time | One at a time, for 1 s each. Memory does not grow with the executors, and a replaced executor costs one slice. `--subprocesses` also reports every failure as "No python processes found", and prints command lines, which may hold credentials |
| Memory | A child of the supervisor, which nothing charges; a fixed reserve; grants from what the job leaves free | Grants, behind the gate (py-spy has 9 MB of data). They count as the ledger's unpolled bytes, so they change no plan and no verdict on an input. It is killed when a request of the job waits |
| Fused stages | Show the whole chain; filter by the user's function; name the engine's frames | Each stage's generator is a copy of the code object with a name of its own, which adds no call. Two stages may share a function, so its name would not do |
| The image | py-spy's SVG; our own from raw stacks | Our own, in 60 lines: py-spy draws neither merged nor filtered stacks |
| Idle threads | Omit them, or sample wall time | Wall time, because a stage that waits for a service would otherwise have no samples |

A profile of 2 s took 2.5 to 3.1 s through the CLI, for each of fetch, `decode_video`, a model and the writer (one run each).

**Not run.** A kernel with Yama, for which executors name the fork server as their tracer, and a container that denies `process_vm_readv`. The test of that message uses a script that prints py-spy's text.
