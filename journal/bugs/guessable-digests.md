# A short secret can be guessed from a table's digests

**Found by** a reading of the manual. It is open.

**Symptom.** A stage reads a PIN from a file that is not exempt. Whoever reads the table can hash guesses until one matches the recorded digest.

**Why it stays.** A job must recognize the file from the table alone, on any cluster and with any token. A reader of the table can run that same check on a guess, so no salt prevents it.
A slow hash would only raise the price, and would be paid for each of up to a thousand files per stage and job. A key outside the table would be a new thing to back up, without which every job is refused.

The digests of exempt files, where credentials usually are, stay out of the table.

**Test.** `tests/known_issues/test_guessable_digests.py`.
