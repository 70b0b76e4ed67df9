# An outage gave the inputs of `store_files` error entries, and timed-out uploads exceeded `max_concurrency`

## Found

An independent test of derived outputs let a bucket refuse only new objects for 75 s, with `timeout_s=3`: 50 valid
inputs got entries. With a stalled store and `max_concurrency=2`, 16 puts were open.

## Cause

The stage waited for the store within its call's timeout, and a control passed because its object existed. A cancelled
call freed its slot while its thread went on.

## Fix

No input can delay a write, so `timeout_s` no longer limits this stage. A cancelled call ends when its upload has ended.

## Cost

A worker whose mount hangs keeps its inputs until the end of the job, when they are copied to other workers.

## Tests

`tests/pipeline/test_store_files_faults.py`
