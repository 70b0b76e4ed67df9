"""What a table's record of files tells about their contents."""

import hashlib

import pytest

from headrace.protocol.messages.observation import Observation
from headrace.table.commit.pipelines import PipelineFingerprint, record_files


@pytest.mark.xfail(strict=True, reason="a job needs only the table to recognize the file")
def test_short_secret_cannot_be_guessed_from_the_record():
    digest = hashlib.sha256(b"1234").hexdigest()[:32]

    pipeline = record_files(
        PipelineFingerprint(["stage"], ""), [Observation(0, "file", "id", "/pin", digest)]
    )

    assert digest not in repr(pipeline)
