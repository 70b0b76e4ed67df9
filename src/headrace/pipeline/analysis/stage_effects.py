"""Keeping what `take` does to the client's modules out of later jobs."""

from collections.abc import Callable, Mapping
from typing import Generic, TypeVar

K = TypeVar("K")
V = TypeVar("V")


class StageEffects(Generic[K, V]):
    """For each value that a stage has changed here: its digest afterwards, and its original."""

    def __init__(self, get_digest: Callable[[V], str]) -> None:
        self._get_digest = get_digest
        self._effects: dict[K, tuple[str, V | None]] = {}

    def record_change(self, key: K, original: V | None, value: V) -> None:
        """`original` is None if the stage has created `value`."""
        if original is None or self._get_digest(original) != self._get_digest(value):
            self._effects[key] = (self._get_digest(value), original)

    def restore_originals(self, values: Mapping[K, V]) -> dict[K, V]:
        originals = {}
        for key, value in values.items():
            digest, original = self._effects.get(key, (None, None))
            if digest != self._get_digest(value):
                self._effects.pop(key, None)  # The script has changed it since.
                original = value
            if original is not None:
                originals[key] = original
        return originals
