"""What the pickles of saved jobs can refer to: the engine's names, and digests of variables."""

import argparse
import hashlib
import pickle
import pkgutil
import threading
from pathlib import Path

import pytest

from headrace.errors import ConfigurationError
from headrace.pipeline.cached_calls import has_digest
from headrace.pipeline.functions import load_with_environment
from headrace.pipeline.module_state import hash_large_value, hash_settings

# Of all releases: the public API, the built-in stages, and each callable of the stage pickler.
RELEASED_NAMES = Path(__file__).with_name("released_names.txt").read_text().split()


@pytest.mark.parametrize("name", RELEASED_NAMES)
def test_released_name_resolves(name):
    assert pkgutil.resolve_name(name)


def test_saved_class_takes_its_value_from_the_environment(monkeypatch):
    data = pickle.dumps("first value")
    prefix, suffix = data.split(b"first value")

    def load_value(value):
        monkeypatch.setenv("SETTING", value)
        digest = hashlib.sha256(data).digest()[:3]
        return load_with_environment("Model", [prefix, b"SETTING", suffix], digest)

    assert load_value("first value") == "first value"
    with pytest.raises(ConfigurationError, match="environment variable SETTING"):
        load_value("other value")


@pytest.mark.parametrize(
    ("compute_digest", "value", "digest"),
    [
        (hash_settings, threading.Event(), "8dc3e68cf5287281392aac5fd466d331"),
        (hash_settings, threading.local(), "ddb6e782e78b498729a0fe7de96446d0"),
        (hash_large_value, argparse.Namespace(scale=2), "eeb6004ae7b2a94e5a62b609b951800c"),
    ],
)
def test_digest_of_release_a55ee90_matches(compute_digest, value, digest):
    assert has_digest(value, compute_digest, digest)
    assert not has_digest(threading.Lock(), compute_digest, digest)


def test_current_digest_does_not_match_in_the_legacy_form():
    (event := threading.Event()).set()

    assert not has_digest(event, hash_settings, hash_settings(threading.Event()))
