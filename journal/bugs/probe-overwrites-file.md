# The order probe overwrote the file of a batch

**Found by** an independent test of the executor.

**How it showed.** A `map_batches` stage saved each batch under a name such as its smallest id, and returned that path and an offset. 84 to 168 rows of each job then named another row's value, without any fault.

**Cause.** The probe calls the stage with the rotated batch after the call whose result is kept.

**Fix.** If a probed result names a file that the executor has just written, the stage runs once more in the original order, and that result is kept. Skipping the probe would have left such stages unchecked.

**Cost.** One more call for each probed batch of such a stage. A file that [is not noticed](reused-file.md), or an object in a bucket, is still overwritten.

**Test.** `test_order_probe_leaves_the_file_of_a_batch_in_its_order`.

**Open.** The last independent test got wrong rows from a stage that renames onto the file (3 of 3 jobs), and when the restoring call failed (5 of 12). No fix was tried.
Observing renames, and failing the batch with that call, should close both. The file's last test shows them.
