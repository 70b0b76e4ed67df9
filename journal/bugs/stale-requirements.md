# A job got an earlier build of a local package

**Found by** an independent test of the clients. A package was edited without a new version. A worker that had run the earlier job used the old build and a new worker the new one, so a table had 88 and 112 rows of each.

| Requirement | Cause | Fix |
|---|---|---|
| A source directory, or `--find-links` | uv's cache is keyed by the time of `pyproject.toml`, or by the name and version | A second run of uv reinstalls the packages of the first, which refreshes them |
| A wheel of which only a script or a data file changed | The overlay's digest omitted all files outside `site-packages`, so the earlier overlay was reused | It covers them, without the overlay's own path |

The first fix chose `--refresh` by a pattern in the requirements, and `--no-cache` offline. An independent test found that it missed `find-links` in `uv.toml`, and failed offline workers that rely on their cache.
It also found that an overlay was reused after a cleaner had deleted its files, which is now checked.

**Cost.** A second run of uv for each job that installs anything. A source directory is built again for each job and worker.

**Test.** `test_job_gets_the_latest_build_of_an_unchanged_version`.
