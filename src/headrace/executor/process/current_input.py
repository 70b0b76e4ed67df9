"""The job and the input of a call, for a built-in stage whose rows need not have an id."""

from contextvars import ContextVar
from typing import NamedTuple


class Job(NamedTuple):
    job_id: str
    table_uri: str
    # The client's `identify_root_file_system`, or "" in a job that an earlier release has saved.
    client_file_system: str


# Set in each call of an async stage, unless it runs outside a job, as in `take`.
current_input: ContextVar[tuple[Job, str] | None] = ContextVar("current_input", default=None)
