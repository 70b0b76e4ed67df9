# No result depends on the order of a listing

## Problem

The S3 API promises sorted keys, but directory buckets and some compatible services list by a hash. There, `start-after` is ignored or is a position in that order.
Against a mock of such a service, `read_files("s3://media/clips/2027-*.mp4")` succeeded with 1,309 of 1,500 inputs, and a table with two checkpoints did not open.

## Audit

| Use of the order | Effect on an unsorted service | Now |
|---|---|---|
| A glob continued after its first page with an offset, until the first key without its prefix | Lost inputs | Follows the continuation token |
| The log's last listed checkpoint was its newest, and `_is_head` compared lists | A table did not open; reloads | `TableStore` sorts every listing |
| An offset for the log, the epochs' directories and the terms of `--state` | Hidden log entries and terms | Sent only once the bucket has listed 32 keys in order. Until then the client filters |
| The listing after an irregular key continued at the last key | Lost inputs | Is resumed like a restarted listing |
| A restarted listing skipped to the last key | Lost inputs if the order had changed | Skips only if both listings were sorted or had the same keys |
| `deltalake` listed the log to write a checkpoint | No checkpoint, and `vacuum` failed after a deletion | It gets a local copy of the log, and Headrace deletes the expired entries |
| The next key shows whether a non-empty object is a directory marker | An error entry for the marker, and no lost input | Unchanged |

## Options

| Option | Verdict |
|---|---|
| Sort the first page's result, or the log's | Passes both cases, but an offset still hides keys where it is a position |
| Never send an offset | Right, but each commit would list an hour of the log, and each job all data files |
| **Always follow the token of a glob (chosen for inputs)** | Right on any service. Each page needs a new client: 10,000 keys on local MinIO took 0.43 to 0.51 s instead of 0.31 to 0.32. Temporary credentials add a request per page |
| A probe that writes keys | Readers may not write |
| **Send an offset only after the bucket has shown its order (chosen for tables)** | No extra request for a directory below 32 keys, and one per process and bucket above. A hash order passes with a probability of 1 / 32! |

Two wrong guesses: that one sorted page lets a glob continue by offset, and then that two do. A gateway can sort each page, and an independent test lost 45 of 89 inputs on a mock
that sorts each directory but not the directories. No sample proves an order, so inputs now depend on none. The offsets of a table trusted 32 ascending keys, until [a later fix](bugs/sorted-pages.md). `deltalake` lists on its own for `read_delta`.

Tests: `tests/storage/test_listing_order.py`.
