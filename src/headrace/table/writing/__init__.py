"""The write stage, which turns rows into Parquet files on a worker. `writer` is its interface."""
