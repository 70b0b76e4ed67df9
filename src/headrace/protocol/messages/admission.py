"""What a coordinator obtains from the stores before it confirms a submission."""

from msgspec import Struct
from msgspec.structs import replace

from headrace.protocol.messages.source import PinnedFile


class Admission(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A job's rank among the writers of its tables, and its manifest, as of its submission."""

    # That of the first table. 0 in a job that an earlier release has saved.
    ticket: int = 0
    other_tickets: list[int] = []
    manifest_files: list[PinnedFile] = []
    # Release 187154c saved these instead of a ticket. They become the fields of the job's `Marker`.
    epoch: int | None = None
    table_id: str | None = None
    last_owner: int | None = None
    predecessor_ids: list[str] = []

    @property
    def tickets(self) -> list[int]:
        """By table index."""
        return [self.ticket, *self.other_tickets]

    def select_table(self, table_index: int) -> "Admission":
        return replace(self, ticket=self.tickets[table_index], other_tickets=[])
