# A service that sorts only each page could hide log entries

**Found by** a review of [the journal](../listing-order.md), and reproduced with a mock that lists by hash and sorts each page.

**Cause.** After 32 ascending keys, listings sent `start-after`. There it is a position in the order of the hashes, so it hid later versions.

**Fix.** The client tests the offset itself: a listing after the 17th key must continue with exactly the other 15. Otherwise it lists everything and filters.
A service that sorts each directory passes, which is harmless: a log and the terms of `--state` are single directories, and a data file that a listing lacks is confirmed by `stat`.

**Cost.** One more request per process and bucket, or per long listing on a service that fails the test.

**Test.** `test_log_listing_has_the_newest_checkpoint_and_all_later_entries` in `tests/storage/test_listing_order.py`.
