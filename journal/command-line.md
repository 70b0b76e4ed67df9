# Loading a pipeline file

`run`, `debug`, `verify` and `errors` need the pipeline in a user's file. Scripts need no `__main__`
guard, so many end with a bare `pipeline.run()`.

1. Import the file. `debug` and `verify` would then run the whole job first.
2. Execute it as `__main__` and stop at the first job. Guarded code, such as deleting the old output,
   would then run under `verify`.
3. Execute it as a module and stop at the first job. Chosen. It replaces `Pipeline.run` and
   `Client.submit` while the file executes, which keeps any knowledge of the CLI out of those classes.

# The demo's query

The demo first printed `DeltaTable(path).to_pyarrow_dataset().head(5)`. As a script, with deltalake 1.8
and pyarrow 27, that crashed or hung in 6 of 6 runs. The likely cause is Arrow's threads calling
deltalake's Python file system during interpreter exit. The demo now prints a `QueryBuilder` query,
and reads its own table through Arrow's native file system.

# Rate and ETA after a coordinator restart

Workers continue during an outage, and the restarted coordinator commits their backlog at once. After an
outage of 12 s in a job at 20 inputs/s, the status showed 245 inputs/s and an ETA of 2.5 s instead of 30 s.

1. Ignore the first commits. The elapsed time would still restart at 0.
2. Save the start time in `--state`. That rewrites the job's definition, and is lost with the state.
3. Read the modification time of the job's marker in the table, and average from there until the window
   has passed the backlog. Chosen: the same test shows 19.0 inputs/s and 31.7 s.

Option 3 compares the store's clock with the coordinator's, so the result is only displayed.
