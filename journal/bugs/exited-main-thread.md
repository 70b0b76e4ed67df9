# A subprocess whose main thread had exited was not charged

**Found by** an independent stress test of the memory budget.

**How it showed.** A program that calls `pthread_exit` while another thread allocates took a worker of 512 MiB to 1,277.

**Cause.** `/proc/PID/statm` reads zero once the main thread has exited. The tree took that for the end of the process, and dropped it with its grants.

**Fix.** Empty counters, status and mappings are read again through a thread that still has the address space. A later independent
test reached 1,100 MiB with shared mappings, so the page map and the descriptors are read through such a thread too.

**Cost.** One listing of `/proc/PID/task` for each process that has exited, and for each scan of pages or descriptors.

**Test.** `tests/budget/test_exited_main_thread.py`.
