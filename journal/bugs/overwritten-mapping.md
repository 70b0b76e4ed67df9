# Weights changed under a running model

**Found by** an independent test of weekly use.

**Symptom.** `cp` onto a mapped `model.safetensors` during a job left 81 old and 63 new rows in the table. An UPDATE of a connected SQLite database mixed too, also between jobs while it was in the write-ahead log.
A new `./model.so` passed.

**Cause.** Stamps were compared only at an open. The log counted as a scratch file, because its reader creates it. Every `.so` file was exempt.

**Fix.** Before a block of rows is forwarded, the supervisor reads the stamps of the observed files that the executor's processes may have open or mapped. If one has the same inode and another content, the executor is replaced,
and its successor reports the new content. The log of an observed database is observed, with a missing one equal to an empty one. A shared library is exempt only where libraries are installed or cached.
It is recorded by its path, like a file of a call: among a constructor's files it would be an additional one for every existing table.

**Rejected.** Replacing the executor at every change of a loaded file would fail a job whose model is safely in memory. So `/proc` is read after a change, and whenever the set of files has doubled.
The content decides and not the stamp, because constructors that touch their weights would replace each other without end.

**Cost.** One `stat` per such file and block. A stage that modifies a database from before the job, through a connection that it keeps, now needs `volatile_files` from its first job on.

**Tests.** `tests/end_to_end/test_binding_files.py`.
