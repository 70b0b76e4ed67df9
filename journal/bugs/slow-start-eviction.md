# On a loaded machine, the model was evicted in place of an idle decoder

## Found

`test_model_with_three_quarters_of_the_budget` loaded its model twice in one CI run under heavy load. It did not repeat in
60 runs, but did in one of 16 runs with 8 to 36 MiB more weights, in which every eviction was logged.

## Cause

A stage that takes over 0.4 s to start counts as a model, as the decoder did in that run. Both were idle and the last of their
pools, so the first in the list was evicted. The ranking is unchanged since the last release.

## Fix

Among such stages, one that holds a resource is evicted last.

## Cost

None.

## Tests

`test_stage_with_a_slow_start_is_evicted_before_the_model` in `tests/budget/test_admission.py`
