# An error of the package index admitted a release from after the submission

**Found** by an independent test of the clients. The index answered 503 to a new worker's first requests. That worker installed a release that was published during the job, and was excluded
again and again. A job without commits would have computed its rows with that release.

**Cause.** The worker repeated any failed call of uv without `--exclude-newer`, for the sake of indexes without upload times.

**Fix.** It drops the option only if uv reports missing upload times and no solution, which needs uv's warnings. Any other failure is repeated once with the same options. The time of the submission
now has microseconds, so that a release of the same second counts.

**Rejected.** Deciding by uv's exit code: it is 1 for missing upload times, and also for a 403 or 404 of the index.

**Cost.** A requirement that only a later release satisfies now fails the job with uv's message, also if the client's clock is behind the index's.

**Tests.** `tests/end_to_end/test_package_index.py`.
