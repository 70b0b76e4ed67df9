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

## Decisions

- **Unknown types are `void`.** Omitting the column would turn `[]` into null, and guessing `string`
  would conflict with the first real value.
- **A stored integer column never becomes a float column.** This is the one numeric case in which
  ordinary values depend on arrival order. Widening would remove that dependence but leave a table
  that Polars cannot read. Integers not yet in a file carry their range and become floats if exact.
  Narrower files do not help: Polars also refuses `int8` and `int32` files in a `double` column, and
  `double` files in a `long` one. Storing every Python `int` as `double` would make counts floats.
  Rewriting the committed files inside a commit would work, but takes time proportional to the
  table and races with compaction, so the user does it between jobs.
- **That conflict fails the job.** It first gave error entries, which blamed valid inputs and which
  no retry could clear. The same held for a pipeline that differed from the table: with one matching
  input it succeeded. The writer now puts such rows in a bundle with their own schema, and the
  coordinator, which alone knows the table's current schema, refuses it.
- **`uint64` is `decimal(20,0)`.** As `long`, half of all 64-bit hashes would be errors. `uint8` is
  `short`: declared as `byte`, 255 was an error in three readers and -1 in Spark.
- **Columns are sorted**, since key order can differ between rows.
- **The schema records the job that created it, and which keys vary.** A plain union of columns
  cannot tell an optional key from a different pipeline. The creating job extends the schema freely,
  and later jobs must match it. The cost: the first optional key of a table is refused if it first
  appears in a later job.

Widening does not enable Delta's `typeWidening` feature, so that the table stays at reader version 1.
Spark was not tested on widened or `void` columns.
