"""The messages of `headrace profile`, which the coordinator relays to and from one worker."""

from msgspec import Struct

MAX_PROFILE_DURATION_S = 600
# `StageChain` gives this name, plus the stage's offset, to the frame that calls a fused stage.
STAGE_FRAME_PREFIX = "run_fused_stage_"


class ProfileStage(Struct, tag=True):
    """Ask for a `StackSamples`. Without `worker_id`, the stage's busiest worker is sampled."""

    job_id: str
    stage_name: str
    duration_s: int
    worker_id: str = ""


class StackSamples(Struct, frozen=True, tag=True):
    """The stacks of one stage's executors on one worker."""

    worker_id: str
    # How long an executor was sampled. It is less than requested if at times none could be.
    duration_s: int
    # Each stack, outermost frame first, with the number of its samples.
    stacks: list[tuple[tuple[str, ...], int]]


class StartProfile(Struct, tag=True):
    """Answered by exactly one `ReportProfile`, even if the worker has another run."""

    run_id: str
    request_id: int
    stage_name: str
    duration_s: int


class ReportProfile(Struct, tag=True):
    request_id: int
    # A string says why there are no samples.
    result: StackSamples | str
