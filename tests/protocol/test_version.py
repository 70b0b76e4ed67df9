"""The protocol version follows the messages, and what all versions share stays as it is."""

from typing import Literal

import msgspec
import pytest

from headrace.protocol.messages import requests
from headrace.protocol.release import VERSION, is_later_release
from headrace.protocol.version import MIN_DERIVED_VERSION, compute_version, describe_message

# Processes of other protocol versions send and expect these. A field may only be added.
SHARED_MESSAGES = [
    "AwaitUpgrade{worker_id: str, release: str, protocol_version: int, memory_bytes: int, "
    "cpu_count: int, resources: dict[str, int]",
    "CancelJob{job_id: str",
    "GetCluster{",
    "GetHistory{job_id: str",
    "GetJob{job_id: str, wait_s?: float, log_index?: NoneType|int",
    "LeaseNotice{term: Term, overdue_s: float",
    "Term{state_id?: str, number?: int",
]


def define_message(*fields, **options):
    return msgspec.defstruct("Message", fields, **options)


@pytest.mark.parametrize("description", SHARED_MESSAGES)
def test_shared_message_keeps_its_fields(description):
    message_type = getattr(requests, description.partition("{")[0])
    known_count = description.count(": ")

    assert describe_message(message_type).startswith(description)
    assert not any(item.required for item in msgspec.structs.fields(message_type)[known_count:])


def test_each_change_of_an_encoding_changes_the_version():
    message_types = [
        define_message(("count", int)),
        define_message(("count", int), array_like=True),
        define_message(("count", int), tag="Other"),
        define_message(("count", int, 0)),
        define_message(("size", int)),
        define_message(("count", int | None)),
        define_message(("count", list[int])),
        define_message(("count", Literal["a"])),
        define_message(("count", Literal["a", "b"])),
        define_message(("count", int), ("size", int)),
    ]

    versions = {compute_version([item]) for item in message_types}

    assert len(versions) == len(message_types)
    assert all(MIN_DERIVED_VERSION <= version < 2**16 for version in versions)


def test_version_ignores_documentation_and_the_spelling_of_a_union():
    first = define_message(("state", Literal["a", "b"] | None), namespace={"__doc__": "A state."})
    second = define_message(("state", None | Literal["b", "a"]))

    assert compute_version([first]) == compute_version([second])


def test_releases_are_ordered_by_their_numbers():
    major, minor, _ = map(int, VERSION.split("."))

    assert is_later_release(f"{major}.{minor + 10}.0+000000000000")
    assert not any(map(is_later_release, [f"{VERSION}+999999999999", "0.1.0", ""]))
