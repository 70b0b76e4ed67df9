"""The output table: Parquet files, the Delta commit protocol and the error table."""
