# A copy of a live `--state` lost all its jobs

**Found by** an independent test of the operator's tools, by reading. A slow `copytree` of a running coordinator's directory reproduced it.

**How it showed.** The copy missed the index, which each renewal replaces. A coordinator on that copy started without jobs, deleted their records and logged nothing.

**Cause.** `take_over` took a state without an index for format version 1, and the values with a term in their name for garbage.

**Fix.** Such a value is written only after an index, so a coordinator that finds one without any index refuses to start, and deletes nothing.
The message says to submit the unfinished jobs again, which resumes them from their tables.

**Rejected.** Rebuilding the index from each key's newest value. That value can be an unconfirmed write of a superseded coordinator, and a copy that missed
a replaced record would still lose that job silently.

**Cost.** None. A copy with an older index is an older backup, and lacks the jobs that were submitted later.
Their records cannot be adopted: that copy has the same objects as the state of a coordinator that was killed, or superseded, after it wrote a record and before an index confirmed it.

**Tests.** `test_copy_without_an_index_is_refused_and_keeps_its_records` and `test_interrupted_first_takeover_reports_no_missing_index` in `tests/coordinator/test_state.py`.
