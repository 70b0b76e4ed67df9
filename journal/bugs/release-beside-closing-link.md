# A partition was reported without a fault

**Found by** a [run of the archive job](../where-the-time-goes.md#the-third-table) on 192 workers. One worker reported that it could not reach another, once in 160 s, and four inputs ran again. No row was wrong.

**Cause,** read from the code; the run's logs do not prove it. Two workers can have two links. In one tick, a helper closed the unused one and released finished attempts on the other.
If the owner had just granted credit on the first, it expected their last rows there, and took them for lost when that link closed.

**Fix.** A worker releases no attempt to a peer while a link to that peer is closing. The release follows one tick later, so only a round trip of over 0.1 s leaves the race open.

**Rejected.** Keeping a link that has unanswered offers: a peer whose model is the limit may never answer, and links would accumulate.

**Test.** `test_attempt_is_released_only_after_an_unused_link_to_its_owner_has_closed` in `tests/worker/test_links.py`.

**It was not the cause, or not the only one.** With this fix, [384 workers](../where-the-time-goes.md#the-fourth-table) reported three such partitions. The known issue remains.
