# Slow writes of the store caused endless takeovers

**Found by** an independent test of the limits.

**How it showed.** With a standby, and a store whose writes took 4 s while reads stayed fast, the coordinators replaced each other 20 times in 300 s and committed nothing. Without a standby the job took 138 s.

**Cause.** A standby extended the lease by the latency of its own listings. A renewal is a write, a listing and a deletion.

**Fix.** A standby whose timeout has passed makes those requests itself, on an empty object, and takes over only if the holder has not renewed meanwhile. The timeout thus follows the latency that the store has at that moment.

Storing the holder's renewal time in the index was not built: the first slow renewal, and each successor's claim, would still come without one.

**Cost.** A takeover after a crash takes three more requests.

**Test.** `test_renewal_that_is_as_slow_as_the_standbys_writes_keeps_the_lease` in `tests/coordinator/test_state.py`.
