# `verify` passed corrupt values

**Found by** an independent test of the operator's tools.

**Symptom.** With a value column of a data file overwritten, readers failed or returned other numbers, and `verify` printed "Verified".

**Cause.** `verify` read only `input_id` and `row_index`. Decoding the rest is not enough: floats are stored plain and uncompressed, so any bytes decode.

**Fix.** Every page has Parquet's CRC-32, including the dense and converted pages that Arrow does not write. `verify` decodes all columns of both tables.
Rewrites of output files, `read_outputs` and `read_results` check it too, so no copy gives corrupt values a new checksum.
A second independent test found that the error table's own reader did not, and named no file in its errors. It now does both.

**Limits.** Files of earlier releases and of other programs have no checksums, so there only values that fail to decode are found. No fix is possible: such a corrupt file
is byte for byte a valid file with other values, and nothing else recorded them.

**Cost.** `verify` reads all bytes of the table. Encoding 100 MB of embeddings in memory takes 0.15 to 0.16 s of CPU time instead of 0.11 to 0.12 (three alternating runs, without the first, on a shared machine).

**Tests.** `tests/table/test_changed_values.py`.
