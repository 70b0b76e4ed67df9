# Where the time of the archive job goes

## Questions for many machines

One machine has run at most 14 real workers of the archive job. Only more machines can answer these:

1. Do 1,000 real workers start together, and does one coordinator keep them busy?
2. How long is the tail, when the longest recording is more work than a worker does in the whole job?
3. What does it cost to lose a third of the machines and the coordinator at once, over a real network?

## Method

`benchmarks.time_breakdown` runs the archive job: H.264 of log-normal length, 2 frames/s at 224×224, two sleeping models that need 80% of their slots, two tables, and 1% damaged files.

**The size is the largest that was available, not the target's:** 254 virtual machines of 8 cores (AMD EPYC) with four workers of 2 cores each, which is 1,016 of the target's 3,000 workers.
The job is minutes long, not a day. One more machine has the coordinator, and one has MinIO for the tables and `--state`, at 50 ms of round trip.

- The inputs would need 40 Gbit/s, which this network cannot carry. Each machine therefore serves all of them on loopback, with 50 ms of latency. They have no audio. The store's bandwidth is **not measured**.
- Embeddings have 128 elements, so that one MinIO holds them.
- The network runs through tunnels on the machines' own cores, and the hosts have other tenants.

**The limit** is the time in which these machines would decode all valid inputs with every core busy, plus the CPU time of the models. Just before the job, each machine times both bare decoders on all its cores and
keeps the faster. The machines' speeds ranged from 0.82 to 1.20 of their median.
A machine's shares of time come from `/proc`, once a second. It has finished a phase with the last second in which that stage's processes used the CPU.

## The first table

Commit 99497ffa, one run, seed 21: 5,303 recordings, 659 hours, the longest of 2.5 hours.

| | |
|---|---|
| **Time; limit** | **185 s; 139 s** (1.33 times; efficiency 0.75) |
| *Phases: half of the machines; 90%; the last* | |
| First frame decoded | 5.2; 5.6; 6.3 s |
| Three quarters of the cores decode | 7.5; 8.3; 25.8 s |
| Decoding ends | 159; 164; 170 s |
| The models end | 156; 159; 165 s (a last call under 20 ms of CPU is missed) |
| The last commit | 185 s, so the **long tail is 21 s** |
| *Requests: median; slowest 1%* | |
| Range of an input, 3.2 MB on average | 52; 69 ms |
| Write to the store, within the server | under 50 ms; 250 to 500 ms |
| *Core time up to the 90%* | |
| Computing: decoders; models; supervisors; the benchmark itself | 81.3; 1.1; 2.7; 0.4% |
| Sending: the tunnels, and the kernel outside these processes | 2.4% |
| On disk | 0.0% |
| Taken by the hosts' other tenants | 3.1% |
| Waiting for the job to start; for parts, models or inputs; with no work left | 2.1; 4.3; 2.5% |
| *Why the last were last* | |
| Until 170 s | More work: six of the last eight machines decoded parts of a recording of 56 minutes. Their speeds were ordinary, 0.84 to 1.12 |
| From 170 to 185 s | Waiting for others: all 1,016 workers idled while one input was held for a reported partition between two workers. No fault was injected |

From 10 to 110 s, 0.6% of the cores were idle, and decoders had 90%. The coordinator used 0.37 cores and 240 MB. The job read 1.085 times its bytes and computed 1.018 times its rows.
A tenth of all frames went to a peer's model, 950 MB/s in all. No worker used more than 0.16 of its budget.
The job succeeded with the expected counts, but **its rows were not compared**: the first verifier read the small files too slowly and ran out of time.
Two runs on 24 workers were compared in full, without a difference. Both idled for 10 to 12 s before their last commit.

**What it says.** The machines were busy, and within 10% of bare decoders, while they had work. The 46 s above the limit are the start (7 s), the slower cores (about 11 s), the uneven end (12 s) and one held input (16 s).
A day's job dilutes all but the second, so the supervisors and the frames that cross the network come first for the target, and the tail for every shorter job.

## What the first runs found

| Symptom | Cause | Fix |
|---|---|---|
| Two false partitions, one of which held the last input for 16 s | A worker closed an idle link with unread bytes. The event loop reported the reset once, with a message, so the other end offered rows to a dead link until its timeout | ad2c180d, 2dad55a4 |
| 10 to 12 s of idle cores before the last commit | The coordinator digests a sample of the inputs, and retried their host, which only the workers can reach. The first guess, a writer's open file, was wrong | 3f326e10, and 82d29f59, because the first fix let a short outage empty the next job's replay sample |
| Decoders were blocked for 10% of their time, and 2,200 to 2,500 ran on 2,032 cores | Probably the further decoders that one sample of a sleeping one added to the plan | 43f80731 and 96ee8a06. A later run had one decoder per core and under 2% blocked; the two were not measured apart |
| A tenth of the frames cross the network | A recording of 720p decodes 1.8 times as fast as one worker's model takes it | None: they must move unless a worker interleaves inputs |

## A third of the machines and the coordinator at once

Commit 2ddcb9bb, one run, seed 31, on 48 machines (192 workers). At 70 s the workers of 16 machines and the active coordinator were stopped with SIGSTOP. New workers started there 90 s later.

| | |
|---|---|
| Time; limit | 252 s; 191 s, or 221 s with the 90 s without those machines |
| Takeover | 7 s |
| Idle cores while a third was gone | 33.3 to 33.4%, so the survivors stayed busy, also without a coordinator |
| Rows computed | 1.046 times, against 1.018 without faults. The difference is 16 machine-seconds per loss |
| Bytes | 1.103 times |
| Decoding ends: half of the machines; 90%; the last; the last commit | 243; 245; 246; 252 s |

All 2.3 million rows and 26 error entries of the two tables were right.

## The second table

Commit d691368c, after the fixes above and [running parts](running-parts.md). One run, seed 22, on 254 other machines, whose speeds ranged from 0.61 to 1.37 of their median: 4,508 recordings and 562 hours.

| | |
|---|---|
| **Time; limit** | **Not finished at the timeout of 260 s**; 138 s. All but two valid inputs had committed by 160 s, and those by 173 s (1.26 times). From 180 s on, one damaged input remained |
| *Phases: half of the machines; 90%; the last* | |
| First frame decoded | 5.3; 6.2; 7.0 s |
| Three quarters of the cores decode | 8.0; 8.4; 11.5 s |
| Decoding ends | 150; 153; over 260 s, so the **long tail is over 107 s** |
| The models end | 148; 150; 167 s |
| *Requests: median; slowest 1%* | |
| Range of an input, 3.1 MB on average | 52; 66 ms |
| Write to the store, within the server | under 50 ms; 0.5 to 1 s |
| *Core time up to the 90%* | |
| Computing: decoders; models; supervisors; the benchmark itself | 83.3; 1.2; 2.8; 0.4% |
| Sending: the tunnels, and the kernel outside these processes | 2.6% |
| On disk | 0.0% |
| Taken by the hosts' other tenants | 1.2% |
| Waiting for the job to start; for parts, models or inputs; with no work left | 2.5; 4.3; 1.7% |
| *Why the last were last* | |
| A fault in the data | A recording of 49 minutes with open GOPs was damaged in its middle. Four machines read it one after another, at the rate of one or two cores, from 40, 100, 200 and 260 s on. Their speeds were ordinary |

All 8.1 million rows and 90 error entries were right, and only that input's two entries were missing. No partition was reported. The job read 1.088 times its bytes and computed 1.021 times its rows.
Running parts raised the writes to the store from 49,000 to 78,000, for 15% fewer hours. The coordinator used 0.29 cores.

90% of the machines finished at 1.11 times the limit, against 1.18 in the first table. The seeds and the machines differ, and the other tenants took 2 points less, so that is no measured gain of the code.

**The hard case.** A part can prove damage only from an IDR picture ([remote MP4](remote-mp4.md#damage)). In an open GOP it asks for an unsplit decode, which reaches the damage on one core, and the attempts that confirm the failure repeat that.
On four cores of one machine, a damaged recording of 180 s took 30 s and 3.9 times its bytes with open GOPs, and one of 160 s took 9 s and 2.8 times without.
This limit was known, but its cost was not: it is the job's whole tail. It is a known issue now. Not built: a proof that starts one keyframe earlier and ignores the first GOP's leading pictures.

## What stands in the way

| | Measurement | What would remove it |
|---|---|---|
| The tail of a damaged long recording | Over 107 s above | That proof, and confirming attempts that run only the failed part |
| 8 to 9 points in the steady state, on workers of 2 cores | From 15 to 130 s, decoders had 91 to 92% of the cores and supervisors 2.3%. The models, the tunnels, other tenants and idle time had the rest | Fewer and larger messages, or wider workers, whose supervisor takes 0.6 points ([archive efficiency](archive-efficiency.md)) |
| 2% of the rows are computed twice | 1.018 and 1.021 times the rows. The damaged inputs' discarded rows and the order probe were not counted apart | |
| The start | 8 s until the cores are busy | Nothing that matters for a day's job |

## After the bug fixes

Since the second table, about 300 commits have added checks, among them the comparison of a new table's workers. A short job on one machine [suggested a cost](cost-of-fixes.md). Questions for separate machines:

1. What do these checks cost at the start, in bytes and in repeated rows, when hundreds of workers join a new table?
2. Do wide workers reach the efficiency of 0.96 that workers of 2 cores miss? One machine cannot hold enough of them to exchange parts.

### The third table

Commit e6fda106 on 48 machines of 8 cores (AMD EPYC), seed 5401, one run of each width. The method is the same, except that the bare decoders now run before and after the job; the two limits differed by 2.4%.
The machines' speeds ranged from 0.85 to 1.25 of their median. The longest recording had 1.9 hours.

| | 192 workers of 2 cores | 48 workers of 8 cores |
|---|---|---|
| Recordings; hours | 1,121; 139 | 1,169; 144 |
| **Time; limit** | **Not finished at the timeout of 280 s**; 146 s | **The same**; 150 s |
| All valid inputs have committed | 167 s (1.14 times) | 162 s (1.08 times) |
| *Phases: half of the machines; 90%; the last* | | |
| First frame decoded | 3.3; 3.8; 4.0 s | 3.1; 3.5; 3.5 s |
| Three quarters of the cores decode | 5.1; 6.1; 9.3 s | 4.5; 5.1; 9.2 s |
| Decoding ends | 162; 165; over 280 s | 159; 160; over 280 s |
| The models end | 160; 161; 162 s | 159; 160; 217 s |
| The first commit | 18 s | **79 s** |
| *Range of an input, 3.4 MB on average: median; slowest 1%* | 52; 75 ms | 52; 66 ms |
| *Core time up to the 90%, and in parentheses from 20 to 120 s* | | |
| Computing: decoders | 87.7% (93.5) | 92.1% (95.5) |
| Models; supervisors; the benchmark itself | 1.1; 2.1; 0.4% (0.8; 1.7; 0.4) | 0.6; 1.0; 0.3% (0.5; 0.9; 0.3) |
| Sending: the tunnels, writers, fetch, and the kernel outside these processes | 1.7% (1.4) | 0.9% (0.9) |
| On disk | 0.0% | 0.0% |
| Taken by the hosts' other tenants | 1.8% (1.6) | 1.4% (1.2) |
| Waiting for the job to start; for parts, models or inputs; with no work left | 1.4; 2.3 (0.6); 1.5% | 1.6; 1.6 (0.7); 0.6% |
| Bytes read; rows computed | 1.102; 1.035 times | 1.077; 1.038 times |
| *Why the last were last:* a fault in the data | A damaged recording of 49 minutes with open GOPs | One of 98 minutes |

All 4.1 million rows and 44 error entries were right, and only those two inputs' entries were missing.

**What it says.** While the machines have work, the engine's own processes and idle time take 2.5 and 1.7 points. More is lost to work that is done twice, and the tail is still that of the second table:

- The comparison of a new table's workers read one recording of 90 s 391 times, once per worker and table. That is 3.6% of the job's bytes. On wide workers it ran a few at a time, from 25 to 110 s, and delayed the first commit.
- The damaged 1% of the inputs caused 1.3 and 2.1% of the bytes. On wide workers, 10 of 11 entries came in the last 8 s, after a second full attempt, and several short valid inputs were read 11 to 15 times each.
- Workers of 2 cores reported one partition without any fault, and repeated four inputs.
- An idle supervisor takes 2.7 to 3.2% of a core.

**The limit is too generous.** The job's decoders used 99.1 and 99.5% of the bare decoders' CPU time, although they computed 3.5% more rows. The bare decoders ran for only a few seconds in new processes.

### The fourth table

Commit 4c6e20a1 on 96 machines of 8 cores, seeds 5451 and 5452, one run each. Two questions needed them again: whether the fixes remove the tail, and what preemption costs.
The benchmark has changed: the bare decoders warm up, and the models open their logs once instead of in each call. The speeds ranged from 0.80 to 1.33 of the median.

| | 384 workers of 2 cores | 96 workers of 8 cores |
|---|---|---|
| Recordings; hours; the longest | 2,133; 284; 2.5 h | 2,173; 282; 5 h |
| **Time; limit** | **185 s; 154 s** (1.20 times) | **166 s; 149 s** (1.11 times) |
| *Phases: half of the machines; 90%; the last* | | |
| First frame decoded | 3.8; 4.2; 4.6 s | 3.3; 3.8; 3.9 s |
| Three quarters of the cores decode | 5.4; 5.9; 8.7 s | 4.8; 5.4; 9.2 s |
| Decoding ends | 175; 177; 180 s | 159; 162; 163 s |
| The first commit; the **long tail** to the last | 21 s; **8 s** | 49 s; **4 s** |
| *Range of an input, 3.3 MB on average: median; slowest 1%* | 52; 67 ms | 52; 62 ms |
| *Core time up to the 90%, and in parentheses from 23 to about 120 s* | | |
| Computing: decoders | 88.4% (94.0) | 90.9% (95.9) |
| Models; supervisors; the benchmark itself | 1.0; 1.7; 0.4% (0.8; 1.2; 0.4) | 0.5; 0.8; 0.3% (0.5; 0.6; 0.3) |
| Sending: the tunnels, writers, fetch, and the kernel outside these processes | 1.7% (1.4) | 1.0% (0.9) |
| On disk; taken by the hosts' other tenants | 0.0; 1.8% (1.6) | 0.0; 1.4% (1.2) |
| Waiting for the job to start; for parts, models or inputs; with no work left | 1.5; 2.6 (0.6); 0.9% | 1.8; 1.8 (0.7); 1.6% |
| Bytes read; rows computed | 1.104; 1.033 times | 1.057; 1.014 times |
| *Why the last were last:* more work, at ordinary speeds | Parts of recordings of 28 to 74 minutes | Of 10 and 56 minutes |
| **Steady goodput** without faults | **0.962** | **0.975** |
| *A second run loses a machine every 3 s, 39 in all, every other with a notice, and replaces it after 30 s* | | |
| Time; bytes read; rows computed | 208 s; 1.135; 1.059 times | 205 s; 1.183; 1.142 times |
| Steady goodput; machine-seconds per loss | 0.879; 23 | 0.825; **42** |
| **Projected goodput** | **0.939** | **0.949** |
| The same with the job's own decoders as the reference | 0.895 | 0.925 |

Every row and error entry of all four runs was right, about 4.1 million rows each. The steady goodput is the bare time of the valid rows that reached the first model between 15 and 80% of the limit, over the paid time.
A row that was computed n times counts 1/n each time.

**The projection meets 0.93 only with this reference, which is still too generous.** A goodput of 0.962 exceeds the 94.8% of the cores that decoders and models had.
The bare decoders open a new segment every 10 s of video, which probably explains it. The last row is the other extreme: that share, divided by the whole job's ratio of computed rows, so the other tenants and the tunnels count against the engine.
No job ran for 20 minutes, none had an input that crashes or hangs, and the inputs did not cross the network.

| What stands in the way | Measurement | What would remove it |
|---|---|---|
| Damaged inputs are decoded about three times | They caused 1.1 and 2.2% of the bytes beyond their own size. Two long ones were read 2.4 and 2.7 times, until 170 and 176 s | Confirming a failure with only its part, also on another worker |
| A loss of a wide worker | 42 s against the target of 30, and 14% more rows. Not traced; its first commit comes only after 49 s | |
| Parts in the tail | Valid inputs that ended after 140 s were read 1.11 times, and the others 1.02 to 1.09 times | Sharing a recording's index among the workers |
| The comparison of a new table's workers | One recording of 12 minutes was read 63 times until 39 s, which is 2% of the narrow job's bytes | Nothing that matters for a day's job |
| Partitions are reported without a fault | Three times on 384 workers, which repeated 6 inputs; never on 96. The [fix of one race](bugs/release-beside-closing-link.md) did not end them | The cause is not established |

### Beside a second job

One worker of 6 cores ran `benchmarks.archive --minutes-per-core 7` at ea4dc12f, in turn alone and while bare decoders filled 24 other cores of the machine.

| Three seeds | Alone | Beside them |
|---|---|---|
| Time, s | 47.7, 48.3, 59.4 | 63.1, 61.7, 82.4 |
| The interleaved bare decoders, core-seconds | 243, 253, 308 | 322, 311, 415 |
| Efficiency | 0.850, 0.872, 0.865 | 0.850, 0.840, 0.839 |

**The host causes the drop.** The job takes 28 to 39% longer, the bare decoders 23 to 35%, and the job's decoders keep 85 to 86% of the cores.

### Against earlier releases

`weekly` ran in turn, from an external harness. The archive ran side by side on 3 × 2 cores each, with `--minutes-per-core 6 --mean-minutes 4` and both models in one chain, on a contended host. No run had a wrong row.

| Three seeds | 27de1f1 | ab58ba4 | 4c6e20a1 | 4c6e20a1 with two tables |
|---|---|---|---|---|
| `weekly`, efficiency | 0.957, 0.965, 0.967 | 0.948, 0.966, 0.968 | 0.947, 0.963, 0.965 | |
| Archive, efficiency | 0.365, 0.348, and one run cut off at 200 s | 0.811, 0.785, 0.768 | 0.812, 0.769, 0.824 | 0.736, 0.728, 0.763 |
| Archive, bytes read | 1.15, 1.34 | 1.09, 1.03, 1.06 | 1.14, 1.11, 1.21 | 1.24, 1.17, 1.21 |

A job of a minute is as fast as at ab58ba4, but reads 5 to 15% more. Two tables cost it 4 to 8 points; that was not traced.

## Where the time of `weekly` goes

`python -m benchmarks weekly` on 16 idle cores, in seconds of the mean model slot. The two commits had other seeds and machines. The target of 0.985 leaves 0.7 s.

| | 7512a3c6 | 4c6e20a1 |
|---|---|---|
| Efficiency | 0.944, 0.952, 0.964 | 0.959, 0.960, 0.954 |
| Until the first call | 1.13, 1.13, 0.96 | 0.84, 0.82, 0.86 |
| Rows that the order probe and the workers' comparison repeat | 0.38, 0.32, 0.32 | 0.40, 0.48, 0.35 |
| Calls that take longer than their CPU time | 0.39, 0.27, 0.24 | 0.31, 0.24, 0.29 |
| Idle slots between the first and the last call | 0.39, 0.26, 0.23 | 0.25, 0.21, 0.56 |
| After the last call | 0.23, 0.18, 0.16 | 0.23, 0.19, 0.25 |

Half of the start was the client's: 540 ms of CPU time on a Xeon, for fingerprints and for an archive of 714 local source files. Listing those with `os.walk` and scanning only lines with `import` saves 50 ms, and compression level 1 saves 33 ms.
That explains a third of the shorter start. A full garbage collection takes 75 ms more, but postponing it would change a setting of the user's process.
**The target is out of reach with these checks:** the repeated rows and the slower calls alone take the 0.7 s.
