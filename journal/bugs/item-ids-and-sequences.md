# Two fixes of values had regressions

**Found by** an independent test of those fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a member was inserted into a script's enum, its items replaced the rows of another member | The stable id had the member's value | It has its name | `tests/sources/test_item_ids.py` |
| An item with a set in a dataclass got a new id in each run | A pickle keeps the order of a set | The set counts by its sorted members | The same |
| A list of Series, ranges, deques or arrays of numbers no longer stacked | The rule that keeps images as objects allowed only lists and numpy arrays | These sequences are allowed too | `tests/batch/test_nested_sequences.py` |
| Nor did a list or `window` of numeric data frames (an independent test of the connectors) | The same | A data frame counts as its columns. A test of that fix showed changed values, so frames with different columns, dates beside numbers or inexact integers stayed objects. That comparison missed frames in nested lists, and was deleted in place of repeating it at every depth: a data frame is now never stacked | `test_list_of_data_frames_stays_a_list` |
| After that fix of sets, an item with a reference cycle through a set was refused | Each set started a new pickle, without a memo | The id of such an item covers three levels of nested sets | `tests/sources/test_item_ids.py` |
