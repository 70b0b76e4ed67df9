# The baseline

The tag `baseline` is commit 27de1f1, the first that ran the main job end to end with every answer
right. Later versions are measured against it (`throughput.md`).

One run each on 16 cores of a 32-vCPU virtual machine whose other cores were busy. The memory
sampler and the coordinator shared the workers' cores. The runs used eadf011, which differs from the
tag by 19 lines of source.

| Workload | Wall s | Efficiency | Model busy | Peak / budget | Violations |
|---|---|---|---|---|---|
| `smoke` | 5.7 | 0.715 | 0.907 | 0.21 | none |
| `weekly` | 47.9 | 0.953 | 0.975 | 0.13 | none |
| `weekly`, mixed faults | 55.8 | 0.818 | 0.959 | 0.17 | none |
| `burst` | 41.6 | 0.950 | 0.975 | 0.35 | none |
| `disaggregated` | 36.4; 47.1 under heavier load | 0.777; 0.601 | 0.847; 0.647 | 0.38 | none |
| `dirty` | 32.2 | 0.717 | 0.900 | 0.51 | none |
| `images` | 34.5 | 0.724 | 0.942 | 0.20 | none |
| `saturated` | 43.7 | 0.852 | 0.961 | 0.28 | none |

`headrace demo` ran and verified its table outside the checkout, installed from a wheel (job time
8.4 s on 2 cores) and from a local git URL.
