# A rerun stored every item again if it was an instance of a script's class

**Found by** an independent test of the clients.

**Symptom.** `from_items([Clip("a"), ...])` under `python script.py` gave 20 rows after two runs of 10 items.

**Cause.** The id is a digest of the item's pickle, in which cloudpickle gives each class of the script a random id.

**Fix.** If the pickle has such a class, the digest is that of a pickle with the names of the classes. All other ids are unchanged.

**Cost.** The random ids in an existing table match none, so its next job stores those items a last time.

**Test.** `test_ids_of_instances_of_a_script_class_are_equal_in_each_run` in `tests/sources/test_items.py`.
