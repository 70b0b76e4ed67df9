# Several supervisors in one worker

**Problem.** A supervisor and its writer are one process each. With nearly free stages on 12 cores, the supervisor limited a worker to 51,000 to 69,000 empty
inputs/s and 29,000 to 33,000 images/s, and the writer to 330 MB/s. The targets are 250,000/s, 100,000/s and 1 GB/s. Four workers on one machine gave 185,000
empty inputs/s and 680 MB/s (one run each), but the operator had to divide memory, cores and GPUs by hand, and to supervise four services.

| Option | Gain | Verdict |
|---|---|---|
| Bookkeeping in columns | About 2 times (estimate), for the supervisor only | Independent of this, and not enough alone |
| Threads in the supervisor | None under the GIL | Rejected |
| A ring between executors that bypasses the supervisor | The supervisor takes 1 to 5% of the cores in real jobs | Rejected: it moves the ledger, on which the budget rests |
| **Several supervisors under one parent** | Multiplies the supervisor, the gate, the writer and TLS at once | Chosen. No invariant of a supervisor changes, but the largest input shrinks to 1/N |

## Decisions

| Question | Options | Choice |
|---|---|---|
| The budget | One shared ledger; fixed shares | Fixed shares hold the budget by addition. The parent has 22 MiB resident, and is given 40 |
| One supervisor dies | Restart it; stop the worker | A restart needs its own policy for crash loops, which the service manager already has. An unsplit worker exits too. The others drain first, so they lose nothing |
| Another release is installed | A rule of its own; the same rule | The supervisor that notices it drains and exits with 0, which drains the others |
| `--idle-timeout` | Each supervisor alone; messages to the parent; one shared word | Alone, an idle supervisor would stop a busy worker in a job's tail. All write the time of their last work to 8 shared bytes |
| The process group | One per supervisor, as in `LocalCluster`; the parent's | The parent's, so that Ctrl-Z and a signal to the group act as on one worker. A signal can then arrive twice, so a supervisor ignores both after its loop has ended |
| `--cpus` below the affinity mask | Pin to the first CPUs; divide the whole mask | Containers with a CPU quota share one mask, and would all take its first CPUs |
| A resource that N does not divide | Unequal shares; refuse | A supervisor without a slot would send all its frames to the others |

## Measurements

`python -m benchmarks.split_worker --splits 1,2,4 --scale 0.4`, and `--scale 0.1` for `uneven`: rows per second from the submission to the last commit, in three
alternating runs. The worker, the coordinator and the client had 5 cores of a busy machine with one NUMA node.

| Case | Unsplit | `--split 2` | `--split 4` | Best median |
|---|---|---|---|---|
| Empty inputs | 45,188; 43,674; 44,687 | 54,286; 58,099; 58,725 | 60,615; 59,386; 56,050 | 1.33 times |
| One image of 150 kB per input | 20,180; 21,130; 23,432 | 24,244; 24,523; 23,869 | 23,440; 24,376; 21,817 | 1.15 times |
| 1,024 floats per row | 71,853; 71,592; 67,031 (293 MB/s) | 77,754; 82,281; 67,123 (318 MB/s) | 69,322; 69,324; 72,399 | 1.09 times, within the noise |
| Log-normal CPU time per input | 200; 204; 202 | 192; 196; 193 | | 0.96 times |

**The targets are not shown.** Five cores cannot reach them: all processes together took 47 µs per empty input, 222 µs per image and 41 µs per row of output in the
earlier profile, so 5 cores allow 106,000 inputs/s, 22,500 images/s and 500 MB/s, and the targets need 12, 22 and 10 cores. The coordinator's 4 to 5 µs per input then
allow 200,000 to 270,000 inputs/s, whatever the split. The NUMA order is tested only on generated topology files.

Where the CPUs are the limit, a split cost 4%. The cause is not profiled; a pinned supervisor cannot use the cores that another leaves idle at the end of a job.
With `--split 4 --memory 1800MiB`, allocations of up to 200 MiB and a slow model, the tree's sampled peak was 1,297 MiB (one run).

### At f698d3f0 on 6 cores

`--splits 1,2 --scale 0.25` on 6 cores of a Xeon whose other cores were busy. The CPU times are from one further run each, which was 11 to 30% slower than these medians.

| Case | Unsplit, rows/s | `--split 2` | CPU per row: all cores; supervisors; coordinator | Cores that the target needs (calculated) |
|---|---|---|---|---|
| Empty inputs | 49,191; 51,762; 48,126 | 76,916; 69,598; 77,445 | 78; 20 to 22; 4.8 µs | 20, with at least 6 supervisors |
| Images | 20,950; 19,270; 18,437 | 27,898; 24,970; 25,612 | 218 to 223; 38 to 40; 6 µs | 22, with at least 4 |
| 1,024 floats | 82,220; 87,101; 84,542 (346 MB/s) | 95,822; 99,534; 84,336 (392 MB/s) | 58 to 63; 6 to 7; 1 µs | 15 |

With default settings, which do not split, all three targets are **missed** on any number of cores: one supervisor allows 49,000 empty inputs, 27,000 images and 750 MB per second at these costs (calculated).
The coordinator allows 210,000 inputs/s, so a split misses the first target too.

The status named the supervisor for unsplit empty inputs, where it used 0.88 of a core. For unsplit images, with 0.68, it said that no stage is saturated, although a split gains a third.

### At 89e971e9 on 32 cores

Three runs on an EPYC that ran nothing else. The first waited 22 core-seconds for its host. The jobs take 2 to 6 s including their start, which lowers all rates.

| Case | Unsplit, `--scale 0.15` | `--split 8`, `--scale 0.5` | Target |
|---|---|---|---|
| Empty inputs per second | 45,747; 57,293; 59,930 | 166,429; 171,020; 175,379 | 250,000 |
| Images per second | 24,898; 25,084; 28,366 | 46,939; 60,172; 63,092 | 100,000 |
| Output, MB/s | 315; 374; 392 | 758; 781; 798 | 1,000 |

All three targets are **missed** with a split too. Empty inputs reach four fifths of the coordinator's limit on the Xeon. These runs were not profiled.

## Why the split is not automatic

The design is to split by default where one supervisor would be the limit and each keeps 8 GB, and to merge before anything is called too large. It is not built.
The condition is that no input gets an entry, and no job fails, that would succeed unsplit. Memory is only one of the things that a split changes:

| What differs from one worker | What an automatic split needs |
|---|---|
| An input, a row or a stage exceeds 1/N of the budget, or an output 1/N of the scratch limit | The supervisor must not report it. It asks the parent to merge, and hands the input back uncounted. The merged worker stays whole until the job ends, or it would alternate |
| A stage needs `gpu=2`, or two stages one slot each, and a supervisor has one | The first job never starts on that worker, so no supervisor learns of it. `WorkerSpec` must state the whole worker's offer, and the coordinator must ask for the merge |
| A machine has N votes on files and libraries | One wide stale machine could outvote several narrow ones. Votes must count machines |
| A lost machine is N lost workers, and "another worker" can be the same machine | Attribution and the base rate must count machines |
| `headrace_desired_workers` counts supervisors | An autoscaler would start N times too many machines |
| `--listen` takes N ports | A firewall may allow one, so a fixed port rules the split out |
| A long input is decoded on one supervisor's CPUs, and work that the CPUs limit loses 4% | Split only on the measured load of the supervisor or the writer, and not on the number of cores |

So the first step is a machine id in `WorkerSpec`, which the ballots, attribution and the metric count. The second is a message from the coordinator that sets a
worker's split, which the parent carries out as a drain and a start. A split by core count alone, without these, would trade right results for speed.
