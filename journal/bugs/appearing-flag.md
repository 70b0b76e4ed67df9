# A flag file that appeared could exclude a worker

**Found by** CI: a test's stage polled `Path.exists`, and in one run its worker was excluded when the file appeared.

**Cause.** After a negative answer, `exists` opens the path so that the supervisor records it as [missing](lazy-weights.md). The supervisor looks at the file a little later. If it existed by then, its content counted as read.

**Fix.** That open has a flag that marks it as a probe, and a probe never records content.

**Test.** `test_flag_that_appears_just_after_a_test_for_it_is_no_change`.
