"""An input with stored parts whose stages read many files that the table does not record."""

import pytest

from headrace.protocol.messages.control import Peer
from headrace.worker.execution.attempts.attempt import Attempt


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an attempt keeps 128 sidecars")
def test_parts_have_the_version_of_a_sidecar_that_is_read_after_many_others():
    attempt = Attempt(1, 0, Peer("writer", "writer"))

    for name in [*map(str, range(1000)), "labels"]:
        attempt.add_sidecars(frozenset([(name, "old")]))

    assert ("labels", "old") in attempt.sidecars
