# Small invalid shards stalled a job, and hid a broken stage

**Found by** an independent test of the inputs. With 400 shards of 10 samples, and a stage that raised for the first 150 shards or for all, a job often committed nothing and opened one shard per 5 s.

**Cause.** Each probe of a stage without canaries leased all available inputs if they were at most 100. That started the next scan, which ended before those inputs had failed.
So the probes were never exhausted, and the [`SourceSample`](growing-manifest-failures.md), which starts with the stage's fault, waited for the outage timeout of 600 s.

**Fix.** While the manifest grows, a stage that has never worked draws its sample once, however few inputs are available. The `SourceSample` covers the other shards.
A stage that has worked, and a watching job, still go on to further inputs, since no early fault starts a `SourceSample` for them.

**Not built.** Ignoring the available inputs in `has_exhausted_probes` is not enough: if an input fails more slowly than the probes repeat, some are always leased.

**Cost.** As with large shards, valid samples in under 1/32 of the shards can be missed, which the slow probes reached if they were near the start.
In simulated time, with one worker, a broken stage is reported after 14 s and 41 scans, where it took 610 s and 184 scans.

**Tests.** `test_broken_stage_is_reported_if_scans_end_before_its_inputs_fail` and `test_small_invalid_objects_are_not_probed_one_by_one`.
