# A fetch worker without its store switched the first comparison off

**Found by** an independent test of the cluster.

**How it showed.** A first job had `--stages fetch` workers, of which one or two could not reach the store. In 4 of 12 runs a differing worker committed wrong rows. Most other runs took 170 s or more.

**Cause.** A ballot changed its helpers only after it had failed, but a fetch is retried without limit. So healthy voters were late after 120 s, and not counted.

**Fix.** A ballot is copied with other helpers after 15 s, if a helper before the voter's stages has emitted no row since it started. The first with outputs counts.
6 of 6 runs then had only correct rows, after 27 to 105 s. A ballot that waits for the voter's own long call is not copied, because that would only repeat the call.

**Limits.** A voter tries 3 sets of helpers. If all of them hang it is late, which is the [known issue](../../docs/known-issues.md#wrong-rows) of voters that are unavailable.

**Test.** `test_fetch_workers_that_hang_do_not_switch_the_comparison_off` in `tests/coordinator/test_first_commit.py`.
