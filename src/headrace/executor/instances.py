"""Constructing a stage. A process does that once, because a constructor may not be repeatable."""

from collections.abc import Callable
from contextlib import ExitStack
from typing import Any, NamedTuple

from headrace.batch.class_state import ClassState
from headrace.executor.process.code_references import watch_definitions
from headrace.executor.python_version import load_factory
from headrace.executor.state_checks.seeding import DrawDetector, apply_torch_state
from headrace.protocol.messages.job import StageSpec


class StageInstance(NamedTuple):
    """A stage's function. Call `activate_classes` before it runs after another stage."""

    function: Callable[[Any], Any]
    activate_classes: Callable[[], None]
    # The function of `flat_map(split=)`.
    split: Callable[[Any], Any] | None = None


def construct_instance(stage: StageSpec) -> StageInstance:
    class_state = ClassState()
    with class_state.record_classes(), ExitStack() as stack:
        detectors = [DrawDetector(name) for name in stage.seeded_modules]
        with watch_definitions():
            factory = load_factory(stage)
        if stage.torch_state:
            stack.enter_context(apply_torch_state(stage.torch_state))
        for detector in detectors:
            stack.enter_context(detector.check_constructor())
        return StageInstance(
            factory(), class_state.activate_classes, getattr(factory, "split", None)
        )


def may_remember_rows(stage: StageSpec, instance: StageInstance) -> bool:
    """Return whether the result for a row may depend on the earlier rows of its input."""
    is_built_in = type(instance.function).__module__.startswith("headrace.")
    return stage.kind in ("filter", "flat_map") and not (stage.is_grouped or is_built_in)
