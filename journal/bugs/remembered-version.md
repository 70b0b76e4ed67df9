# A filter dropped the rows that an input's earlier version had too

**Found by** reading `StateGuard` for [reassigned rows](reassigned-rows.md). In a watching job, a file changed from "one one two" to "two two three", and a filter that removes the duplicates within each input stored only "three".

**Cause.** The guard identified an input by its position. A new version has a new position, but the id and URI by which a stage tells inputs apart.

**Fix.** The guard identifies an input by its id. A set of ids would grow by about 100 bytes per input, and one 32-bit hash would replace a process every 80,000 inputs, so it keeps two such hashes.
By calculation that errs once in two million inputs, which costs one construction.

**Test.** `test_filter_does_not_remember_the_rows_of_an_earlier_version`.

**Cost.** The executor that had the earlier version is replaced, with the stages that are fused into it. An independent test counted 8 loads of a `map` class behind a filter for 8 versions of one file, where there had been one. That is a known issue.
