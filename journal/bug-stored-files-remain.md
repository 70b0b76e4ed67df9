# Objects of `store_files` outlive their input (open)

**Found by** a review of the documents. After `delete` and `vacuum`, an input's thumbnails remain.

**Cause.** An object is named by its content, and rows of any table may name it.

**Attempt.** A script deleted an input, and then the objects that no row of the table named, as `vacuum` would with no retention. That table
stayed correct. A table derived from it with `read_results`, and a backup of it, were each left with a committed row that named a missing object.

No check can prevent that. The table and the objects' directory were byte for byte the same before and after those two were made,
because a reader writes nothing and may have no right to. A directory per table, or reference counts, would not see them either.
Only the user knows all the tables that name an object, so the removal stays with the user: a leftover object can be deleted later, and a lost one cannot be restored.

**Test.** `test_deletion_removes_the_stored_files_of_an_input` in `tests/known_issues/test_storage.py`, expected to fail.
