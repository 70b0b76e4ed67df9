# Layout review

One review of `src/` at about 24,000 lines. Method: the import graph (`lint-imports`), a search for
repeated runs of five or more lines, `vulture src`, and a list of names that are defined twice. The
command line, the client and the table writer were also read; the other packages only in part.

| Finding | Outcome |
|---|---|
| `table/` had 24 modules that mixed the worker's writer with the coordinator's committer. | Nine moved to `table/writing/`, of which other packages import only `writer`. |
| Three places formatted users' tracebacks, each with engine frames. | They share `executor/tracebacks.py`. |
| Two commands declared the coordinator's address option. | One declaration in `cli/options.py`. |
| Only a test read `BundleWriter.store_wait_s`. | Removed, with the uploader's timestamps. |
| `Pipeline.run` imports the client: the only import from a higher layer, and the only cycle. | Kept: the method is the public shorthand, and it imports on call. |
| `media/rows.py`, `sources/spool.py` and `storage/reader.py` each define a seekable file. | Kept: they share only `readable`, `seekable` and one line of `seek`. |
| Other repeated runs are dataclass fields, constructor assignments, signatures and imports. | Kept. |
| Three modules have 305 to 317 lines. | Kept. |
