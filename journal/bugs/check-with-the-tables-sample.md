# Checks against a table's sample admitted a differing worker

**Found by** an independent test of the core. A worker is checked with the table's sample until the run has committed rows.

| How it showed | Cause | Fix |
|---|---|---|
| A coordinator restarted during an outage of 20 s, and a differing worker joined. Up to 162 of 200 rows were wrong | Only a sample that had run under this coordinator awaited the [end of an outage](check-during-an-outage.md) | The sample of a resumed job counts as one that has run |
| An earlier job had committed only outputs without rows. 67 of 150 rows of the next were wrong, without any fault | Equal empty outputs counted as a match, so no election was held | Only a sample with rows replaces the election |
| A later job started in an outage, and was refused as another pipeline | Its replay ran on an unchecked worker that differed | The first difference starts the checks again, and the replay is repeated on workers that have passed |
| With a manifest of only new inputs, a worker that dropped all rows was admitted, and up to 85% of the rows were lost | [Unlisted inputs](unlisted-replay.md) without rows are not compared, since a stage may omit them | Once a worker has matched the sample, one without any row for it is compared with an admitted worker, or differs if there is none |

The four scripts now give no wrong row and no refusal.

**Cost.** A pipeline that really differs, and starts in an outage, is refused one check later.

**Tests.** The last four in `tests/coordinator/test_check_outages.py`.
