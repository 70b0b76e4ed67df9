# A job got an earlier build of a local package

**Found by** an independent test of the clients. A package was edited without a new version. A worker that had run the earlier job used the old build and a new worker the new one, so a table had 88 and 112 rows of each.

| Requirement | Cause | Fix |
|---|---|---|
| A source directory, or `--find-links` | uv's cache is keyed by the time of `pyproject.toml`, or by the name and version | Such requirements are installed with `--refresh`, or offline with `--no-cache`, since uv refuses to refresh then |
| A wheel of which only a script or a data file changed | The overlay's digest omitted all files outside `site-packages`, so the earlier overlay was reused | It covers them, without the overlay's own path |

**Cost.** A source directory is built once per job and worker, and the job's other packages are validated against their index.

**Test.** `test_job_gets_the_latest_build_of_an_unchanged_version`.
