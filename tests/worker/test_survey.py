"""A worker compares another job's files and libraries with its own."""

import asyncio
import hashlib

import msgspec
import pytest

from headrace.protocol.messages.control import SurveyObservations
from headrace.protocol.messages.observation import FileDigest, Observation
from headrace.worker.observation.survey import answer_survey


def compare_observation(observation):
    reports = []
    asyncio.run(answer_survey(SurveyObservations("run", [observation]), reports.append))
    [(key, answer)] = reports[0].answers
    assert key == observation.key
    return answer


def build_construction(texts_by_path):
    files = [
        FileDigest(str(path), hashlib.sha256(text.encode()).hexdigest()[:32])
        for path, text in texts_by_path.items()
    ]
    return Observation(0, "construction", files=tuple(files))


@pytest.mark.parametrize(
    ("texts", "expected"),
    [
        ({"a": "1", "b": "2"}, True),
        ({"a": "1", "b": "3"}, False),
        ({"a": "1", "missing": "2"}, False),
    ],
)
def test_files_are_compared_by_path(tmp_path, texts, expected):
    (tmp_path / "a").write_text("1")
    (tmp_path / "b").write_text("2")

    construction = build_construction({tmp_path / name: text for name, text in texts.items()})

    assert compare_observation(construction) is expected


def test_earlier_commit_in_the_cache_does_not_confirm_a_stale_model(tmp_path):
    repository = tmp_path / "models--owner--name"
    for name, text in {"snapshots/1/w": "old", "snapshots/2/w": "new", "refs/main": "2"}.items():
        (repository / name).parent.mkdir(parents=True)
        (repository / name).write_text(text)

    assert compare_observation(build_construction({repository / "snapshots/1/w": "old"})) is False


@pytest.mark.parametrize(
    ("name", "version", "expected"),
    [("msgspec", msgspec.__version__, True), ("msgspec", "0", False), ("no_library", "1", None)],
)
def test_library_is_compared_by_version(name, version, expected):
    assert compare_observation(Observation(0, "library", name, name, version)) is expected
