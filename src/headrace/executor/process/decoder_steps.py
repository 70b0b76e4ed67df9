"""Each frame that `decode_video` decodes starts a step, whether or not it becomes a row."""

import os
import threading
from collections.abc import Sequence

from headrace.batch.progress import decoder_progress
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.status_cell import StatusCell


def observe_decoders(status: StatusCell, stages: Sequence[StageSpec]) -> None:
    """Call it on the thread that runs `stages`. User code that calls a decoder gains no time."""
    # Only the built-in video decoder has a `fresh_column`.
    offsets = {offset for offset, stage in enumerate(stages) if stage.fresh_column}
    caller = os.getpid(), threading.get_ident()

    def restart_step() -> None:
        if (os.getpid(), threading.get_ident()) == caller:
            status.restart_step(offsets)

    decoder_progress.report_frame = restart_step
