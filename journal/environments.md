# A job's own packages

## Problem

Every job had the worker's packages, so two versions of one library needed two images and a resource to tell them apart.

## Decisions

| Question | Chosen | Other options |
|---|---|---|
| What the environment holds | Only what the worker lacks. A `.pth` file adds the worker's packages behind it | A whole environment would download torch for a package that only depends on it, and needs Headrace itself on an index |
| How uv learns of the worker's packages | Copies of their `METADATA` files, deleted afterwards (0.03 s) | uv does not read `.pth` files. A frozen list as preferences needs the index to have each version, which fails offline and for `+cpu` builds. The output of `--dry-run` would lose `--hash` and the index options |
| Who resolves | Each worker, with `--exclude-newer` at the time of submission, and without it if that fails | The client may lack the index, the wheels or the platform. A lock that the coordinator adopts from the first worker would also cover indexes without upload times, but must be saved and voted on. Observed libraries already keep a differing worker's rows out |
| The cache key | The hashes in the installed `RECORD` files | The text of the requirements would keep Monday's resolution on old workers and Friday's on new ones, and would miss a rebuilt wheel. So uv runs for each job, and links from its cache |
| Fork servers | One, which is replaced when the environment changes | A worker has one run, so a second server would only hold memory, and the monitor would have to follow several. A change costs about 0.5 s |
| The budget | uv is forked under the gate with few threads, and killed if a request does not fit after a fresh poll | Polling alone misses a build that allocates quickly. A longer wait is useless, since nothing else holds memory then. Without that poll, and with a thread per core, one run on 32 loaded cores was killed at 288 MiB for a tiny wheel |
| The control connection | The run starts after the installation, which a cancellation stops and a takeover does not | Executors that wait for it would count it against `timeout_s`, and would hold leases |

The gate charges uv's address space. With 8 downloads at once, that was 160 MiB for 30 MiB of resident pages, which failed at `--memory 288MiB` and passed at 384 MiB.
One jemalloc arena with `retain:false` seemed to fix it, but that was one lucky run: 4 of 5 more failed. With one download per 256 MiB of budget, 5 of 5 pass at 288 MiB, in about 6 s instead of 4.

## Measurements

From `submit` to the end of a job of one input, on one worker with 3 cores of a loaded machine, with a package cache on the local network. A is scipy, numpy, pandas and OpenCV, and B is another scipy.

| Job | Time | Runs |
|---|---|---|
| No requirements | 0.3 to 0.5 s | 4 |
| A, downloaded, with 512 MiB | 4.1 to 4.4 s | 3 |
| A again | 1.3 to 1.4 s, of which uv takes 0.8 | 6 |
| A after B, and B after A | 1.9 and 1.8 s | 1 each |
| No requirements after B | 0.8 s | 1 |

With a local wheel of 15,000 files, the first job took 3.9 s and three more 0.9 to 1.1 s.

The worker's sampled PSS stayed below 120 MiB.
