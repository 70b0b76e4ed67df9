# A worker with other installed data, or an old numpy, committed rows

**Found by** independent tests of weekly use and of a cluster.

**Symptom.** A constructor read a JSON file under `site-packages` that differed by 1% on one worker: 146 of 500 rows were wrong. After an upgrade of numpy under a running worker, it computed 100 of 300 rows with the old one.

**Cause.** An exempt path was compared neither between jobs nor between workers. The fork server had imported numpy, while its version was read from the disk.

**Fix.** Constructions have a third vote, on the exempt data files that they read. No table records it, since such files may change between jobs like their libraries.

| File | Compared |
|---|---|
| In an installed package, apart from code | Between workers with the same build, by its path in the package. CPU and CUDA builds may differ |
| Under another exempt path | By its name, if the job's own code opens it or passes its path to the function that does. A missing one counts |
| Credentials, `/proc`, `/dev`, telemetry and the caches of compilers | Never |

A worker replaces its fork server before a job if the installed numpy has changed.

**Rejected.** Comparing every exempt file would fail any job whose library reads `/etc/resolv.conf` or its own id of the machine. Reporting the preloaded version would exclude workers that a new fork server repairs.

**Cost.** A stage that reads such data waits for the constructors of a majority, as one with weights does. A per-machine file that its code opens needs `volatile_files`.

**Tests.** `tests/end_to_end/test_installed_files.py`.
