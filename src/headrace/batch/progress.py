"""How a built-in decoder shows that it advances while it has no row to yield."""

from collections.abc import Callable


class ProgressReporter:
    """`report_frame` follows each decoded frame. An executor restarts `timeout_s` with it."""

    def __init__(self) -> None:
        self.report_frame: Callable[[], None] = lambda: None


decoder_progress = ProgressReporter()
