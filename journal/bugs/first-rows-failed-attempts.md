# Attempts that failed early stored no part in a first job

**Found by** an independent test of [the comparison at the first rows](first-rows.md).

**How it showed.** Two equal workers ran an input of 300 parts whose calls fail at 5% and cannot be repeated in place. With crashes it got an entry. With exceptions the job never ended.

**Causes.**

1. No part is stored before the workers are compared, and that began only 2 s after an attempt's first rows. No attempt lasted that long.
2. A ballot also failed for a call after its 16th row, so few were cast. That cause is older.

**Fix.** The writer also reports the first rows of an attempt that fails. A replay whose writer has all its first rows ignores the exceptions of that worker's earlier stages.

**Measured.** With crashes, 3 of 3 runs have all rows after 9 to 12 s. With exceptions, 4 of 4 do after 21 to 48 s, and one worker takes 15 s. With the first change alone, one run took 43 s and one had no row after 60 s.

**Limits.** Failures count while the election runs, and it needs ballots of 16 consecutive rows. An input that rarely gives those stores no part until another input has decided the election.

**Tests.** The last two in `tests/worker/test_failed_parts.py`.
