"""Blocking operations of a coordinator on the stored parts in a table."""

from msgspec.structs import replace

from headrace.protocol.messages.job import InputRecord, JobSpec
from headrace.protocol.messages.parts import PartId
from headrace.storage.threads import start_call
from headrace.table.delta.table_store import TableStore, delete_garbage
from headrace.table.writing.part_names import build_part_path, compute_input_key, list_parts


class PartDirectory:
    """A job that splits nothing makes no request, and one that stores nothing only a listing.

    A new run may give an input another position, so its first lease claims its parts by its id.
    """

    def __init__(self, store: TableStore, job_id: str, table_index: int, spec: JobSpec) -> None:
        self.is_used = any(stage.is_splittable for stage in spec.stages)
        self._store = store
        self._job_id = job_id
        self._table_index = table_index
        self._listing = start_call(list_parts, store) if self.is_used else None
        self._has_parts = False
        self._may_have_earlier_parts = self.is_used
        # By input key: the job's parts from before this run was opened.
        self._unclaimed_parts: dict[str, list[PartId]] = {}

    def load_parts(self) -> None:
        """Call it before the first lease."""
        listing, self._listing = self._listing, None
        for item in listing.result() if listing else ():
            self._has_parts = True
            if item.is_complete and item.job_id == self._job_id:
                self._unclaimed_parts.setdefault(item.part.input_key, []).append(item.part)

    def claim_parts(self, records: list[InputRecord]) -> list[PartId]:
        """Add the unclaimed parts of their inputs to `records`, and return those parts."""
        claimed_parts = []
        for record in records if self._unclaimed_parts else ():
            for part in self._unclaimed_parts.pop(compute_input_key(record.input_id), ()):
                part = replace(part, position=record.position, table_index=self._table_index)
                claimed_parts.append(part)
                if part not in record.stored_parts:
                    record.stored_parts += (part,)
        return claimed_parts

    def delete_parts(self, parts: list[PartId]) -> None:
        self._has_parts = True
        paths = [build_part_path(self._job_id, part) for part in parts]
        delete_garbage([lambda: self._store.delete(paths)])

    def delete_earlier_parts(self) -> None:
        """Call it whenever a job with `watch_s`, which never finishes, has no input to run.

        The first call lists the parts again, since an earlier run's workers may have stored more.
        """
        if self._may_have_earlier_parts:
            self._may_have_earlier_parts, self._unclaimed_parts = False, {}
            delete_garbage([self._delete_job_parts])

    def delete_remaining_parts(self) -> None:
        """Call it when all inputs have an outcome. It also removes the parts of earlier jobs."""
        if self._has_parts:
            store = self._store
            delete_garbage([lambda: store.delete([item.path for item in list_parts(store)])])

    def _delete_job_parts(self) -> None:
        items = list_parts(self._store)
        self._store.delete([item.path for item in items if item.job_id == self._job_id])
