# A stage that dropped rows of its batch gave valid inputs error entries

**Symptom.** A `map_batches` stage selected its rows with a mask. The job succeeded, with 40 of 80 valid inputs in the error table.

**Cause.** A result of the wrong length was an error like any other. Bisection found that the rows which the mask keeps pass alone, and that the others fail. Controls passed,
so the policy blamed the inputs. A `map` that returns `None` for some rows had the same effect. Only a stage that broke its contract for every input failed the job.

**Fix.** The type and the number of a stage's results are the program's choice, whatever the input. A breach raises `StageContractError`, which is not repeated or bisected, and
the worker leaves the job at once. Like any fault of a stage, it fails the job when no other worker can run that stage.

| The job fails | The input gets an entry |
|---|---|
| `map` returns no dict; `flat_map` or `flat_map_groups` returns no iterable of dicts; `filter` returns a dict or an awaitable | The stage raises |
| `map_batches` returns no dict of columns, another number of rows, or another order | A row lacks a column that `window`, `ragged_columns` or another built-in stage needs, or its arrays have different shapes |
| A forked process reads the rows of `flat_map_groups` | The table cannot store a value |

The right column can follow from an input's content. If it holds for all inputs, no control passes, and the job fails too.

**Rejected.** Accepting the shorter result: nothing shows which rows it has. Failing the job on the first worker: a worker with another version of a library can be the only one that breaks the contract.

**Test.** `test_stage_that_breaks_its_contract_for_some_inputs_fails_the_job` in `tests/end_to_end/test_operators.py`.

## One `None` failed the job

**Found by** a review of the journal against P1. A function that catches an input's error, or has no `return` for it, gives `None`. One such input failed every submission of its job.

**Fix.** `None` from `map`, `flat_map`, `flat_map_groups`, `split=` or `map_batches` is an ordinary error, so checks decide. A stage that returns it for every input still stops the job without entries.

**Cost.** A `map` that returns `None` to drop rows gives those inputs entries, whose message says what it must return. No engine can tell the two apart.

**Test.** `test_input_whose_result_is_none_gets_an_entry` in `tests/end_to_end/test_operators.py`.
