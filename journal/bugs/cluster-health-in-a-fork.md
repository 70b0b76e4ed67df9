# A forked client reported its local cluster as dead

**Found by** an independent test of the clients. `LocalCluster.client` raised "a local coordinator exited with code 0" in a process pool.

**Cause.** `Popen.poll` reports 0 in a process that is not the parent.

**Fix.** Only the process that has started a node asks for its exit code.

**Test.** `test_forked_process_does_not_report_the_cluster_as_dead`.
