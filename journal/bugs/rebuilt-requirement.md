# One job mixed two builds of a wheel

**Found by** an independent test of the operator's tools.

**How it showed.** A wheel in `requirements` was built again under the same name while the job ran. A worker that joined installed the new build, and 32 to 135 of 150 rows near a changed threshold differed.

**Cause.** Workers compared only the version, which a path or URL does not determine.

**Fix.** The version of a requirement with `direct_url.json` includes its commit, or a digest of its entries in `RECORD`. The job's record keeps it, so it outlasts all workers.
Of a package that each worker builds, only the Python files count, because compilers give other bytes on each machine.

**Cost.** A build that writes the time into a Python file now differs between workers. Pass a wheel instead.

**Test.** `tests/worker/test_requirement_builds.py`.

**Open.** A second independent test found that a wheel's `NAME.libs` was omitted, which is fixed. It also mixed builds through `-e`, `UV_FIND_LINKS`, and a directory's data files or prebuilt libraries.
The installation does not show which files a build has generated, or whether a version came from an index with CPU and CUDA builds, so comparing all files would exclude equal workers. An editable checkout's source could be compared, and that is not built.
