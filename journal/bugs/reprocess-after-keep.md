# `reprocess` after `keep` replaced nothing

**Found by** an independent test of weekly use.

**Symptom.** Weights that differed by 2% were deployed with `keep`. A later `reprocess` succeeded, and left the rows of both models.

**Cause.** `keep` erased the old revision's fingerprint and made its outcomes current. Only the tolerance of replay could then tell them apart.

**Fix.** A kept revision records whether its fingerprint was equal, and still has its files. `reprocess` makes it stale unless both equal those of the revision that has kept it.

**Cost.** Earlier releases recorded no such fact, so the first `reprocess` replaces all rows that they have kept.

**Test.** `test_reprocess_replaces_the_kept_rows_of_another_pipeline` in `tests/end_to_end/test_changed_files.py`.
