# Schema inference

## Problem

Stages return plain Python and numpy values and declare no schema. Each worker sees different rows,
and commits files before it knows what the others saw. No value may change, and the table should not
depend on which row came first.

## Who infers types

Arrow's inference (pyarrow 27) was the obvious choice, but it changes values without an error:

| Argument of `pa.array` | Result |
|---|---|
| `[1.5, True]` | `[1.5, 1.0]` |
| `["a", b"b"]` | `[b"a", b"b"]` |
| a date, then a datetime | two dates; the time is lost |
| a datetime, then `1` | the integer becomes a time in 1970 |

So `conversion.py` infers and validates, and Arrow only builds arrays of a given type. Because
building cannot fail after validation, a large input streams into a file that other inputs share.
Small inputs are parsed a row group at a time, and one by one only after that fails.

## Which changes readers accept

Method: tables with a hand-written log whose files have a narrower type than the declared one, read
by deltalake 1.8, Polars 2.2 and DuckDB 2.0 through Arrow, then compacted with OPTIMIZE. All but
Polars handled every case.

| File, table | Polars, `store_schema=False` | Polars, `store_schema=True` |
|---|---|---|
| Column absent, `void` | Correct | Correct |
| `short`, `long`; `float`, `double` | Correct | Correct |
| Null, any type; list of null, any list | **Error** (reads int32) | Correct |
| `long`, `double` | **Error** | **Error** |

An earlier experiment concluded that files must omit the Arrow schema, because Polars failed on a
fixed-size list with it. Variable-size lists with the stored schema work, and only that combination
lets a worker that has seen nothing but empty lists write a readable file.

## The first design, and why it was replaced

Unknown types were `void`, also inside arrays. Narrow files stayed in a widened column. A stored integer
column never became a float column, and only the job that wrote the first rows could add a key. The
reasoning was that rewriting files inside a commit takes time in proportion to the table, and that a
new key might mean another pipeline.

That made a job's success depend on timing: `0` then `0.5` passed within one row group and failed
across two commits or a resume. It also broke three rules of the Delta protocol, which the three readers
above happen to tolerate: files must omit void columns, an array's element cannot be void, and a file
must have the declared type unless the table has the `typeWidening` feature.

## Options for a column that widens

| Option | Result |
|---|---|
| Keep narrow files | Violates the protocol; Polars fails on `long` in `double` |
| `typeWidening` | Reader version 3, and it has no `long` to `double` |
| Store every integer as `long` and every float as `double` | Doubles an embedding table, and still leaves `long` to `double` |
| **Rewrite the narrow files in the commit that widens** | Valid for every reader. Replacing inputs needs the same rewrite, so it adds one function |

The rewrite costs time in proportion to the table, but types nearly always settle in the first
commits, and a column can widen only a few times.

## Decisions

- **Types form a join.** Integers carry the narrowest float type that holds them, in the field's
  metadata. A rule by type alone (`long` and `float` give `double`) is also a join, but one fallback
  row of integer zeros would then double a table of embeddings.
- **An unknown type is declared as `string`** and marked as void in the metadata. Omitting the column
  would turn `[]` into null. A top-level `void` is valid Delta and was kept at first, but DuckDB's
  `delta_scan` (1.5.5) then refuses the whole table.
- **The pipeline fingerprint, not the set of keys, detects another pipeline.** So any job can add a key.
- **A conflict with an earlier job fails the job.** It first gave error entries, which blamed valid
  inputs and which no retry could clear. The writer puts such rows in a bundle with their own schema,
  and the coordinator, which alone knows the table's current schema, refuses it. Failing the job for
  every conflict would be simpler and independent of timing, but one odd value among 40 million
  inputs would then stop a day's run.
- **`uint64` is `decimal(20,0)`.** As `long`, half of all 64-bit hashes would be errors. `uint8` is
  `short`: declared as `byte`, 255 was an error in three readers and -1 in Spark.
- **Columns are sorted**, since key order can differ between rows.

## Columns of other libraries

`np.asarray` turns a pandas, Polars or Arrow integer column with a null into `float64`, which rounds
2^53 + 1. Converting such columns to Python lists keeps the values but makes `int32` a `long` only in
batches that have a null, so the schema would depend on batching. They go through Arrow and become
objects that are numpy scalars of the column's type.
