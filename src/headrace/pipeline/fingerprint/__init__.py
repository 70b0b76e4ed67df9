"""Digests of what decides a stage's output. See journal/fingerprint-without-exemptions.md."""

import contextlib
import hashlib
import heapq
import os
from collections.abc import Collection, Iterable, Iterator

from msgspec.structs import replace

from headrace.pipeline.analysis.hashing import DIGEST_CHARACTERS
from headrace.pipeline.analysis.stage_effects import StageEffects
from headrace.pipeline.fingerprint.base_walker import BaseWalker
from headrace.pipeline.fingerprint.legacy_walker import LegacyWalker
from headrace.pipeline.fingerprint.state_walker import ComponentKey, compute_state
from headrace.pipeline.library_settings import read_row_settings
from headrace.pipeline.stage import Stage
from headrace.protocol.fingerprint_components import (
    SETTING_PREFIX,
    STATE_PREFIX,
    VOLATILE_PREFIX,
    hide_keys,
    is_volatile,
)
from headrace.protocol.messages.job import StageSpec

# A stage with more paths holds a table of them, and the shortest are its directories.
_MAX_PATH_COUNT = 1000
_stage_effects = StageEffects[ComponentKey, str](str)


def add_fingerprint(spec: StageSpec, stage: Stage, volatile_names: Collection[str]) -> StageSpec:
    """Return `spec` with the `fingerprint` and the `named_paths` of `stage`."""
    walker = BaseWalker(stage.root_directories)
    walker.add_stage(stage.method_name, stage.factory)
    components, state = walker.compute_digests(), compute_state(stage, volatile_names)
    legacy_digests = _compute_legacy_digests(stage, components) if state.digests else {}
    if digests := _stage_effects.restore_originals(state.digests):
        components |= {f"{STATE_PREFIX}{key.component}": digest for key, digest in digests.items()}
        components[f"{SETTING_PREFIX}format"] = "1"
        for name, value in read_row_settings().items():
            if not is_volatile(f"value {name}", volatile_names):
                components[f"{SETTING_PREFIX}value {name}"] = compute_digest(value)
        components |= {f"{VOLATILE_PREFIX}{hide_keys(name, ())}": "" for name in volatile_names}
    paths = sorted(walker.paths.union(filter(os.path.isabs, state.texts)))
    named_paths = tuple(heapq.nsmallest(_MAX_PATH_COUNT, paths, key=len))
    return replace(
        spec, fingerprint=components, legacy_digests=legacy_digests, named_paths=named_paths
    )


def _compute_legacy_digests(stage: Stage, components: dict[str, str]) -> dict[str, str]:
    walker = LegacyWalker(stage.root_directories)
    try:
        walker.add_stage(stage.method_name, stage.factory)
        digests = walker.compute_digests()
    except Exception:  # Release 52cf5c4 could not submit such a stage, so it has no table.
        return {}
    return {
        component: digest
        for component, digest in digests.items()
        if components.get(component, digest) != digest
    }


def compute_digest(value: object) -> str:
    """Return a digest of `value` that is equal in every process that builds it the same way.

    Tables store it as the version of an item, so a change to it would reprocess their inputs.
    """
    walker = BaseWalker((), is_item=True)
    walker.add_value("", value)
    digests = repr(sorted(walker.compute_digests().items()))
    return hashlib.sha256(digests.encode()).hexdigest()[:DIGEST_CHARACTERS]


@contextlib.contextmanager
def ignore_stage_effects(stages: Iterable[Stage]) -> Iterator[None]:
    """Keep what `stages` do in this block out of later fingerprints, as it is not sent either."""
    originals = [(s, _stage_effects.restore_originals(compute_state(s).digests)) for s in stages]
    try:
        yield
    finally:
        for stage, digests in originals:
            old_digests = {key.component: digest for key, digest in digests.items()}
            for key, digest in compute_state(stage).digests.items():
                _stage_effects.record_change(key, old_digests.get(key.component), digest)
