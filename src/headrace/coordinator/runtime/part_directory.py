"""Blocking operations of a coordinator on the stored parts in a table."""

from headrace.protocol.messages.job import JobSpec
from headrace.protocol.messages.parts import PartId
from headrace.storage.threads import start_call
from headrace.table.delta.table_store import TableStore, delete_garbage
from headrace.table.writing.part_names import build_part_path, list_parts


class PartDirectory:
    """A job that splits nothing makes no request, and one that stores nothing only a listing."""

    def __init__(self, store: TableStore, job_id: str, spec: JobSpec) -> None:
        self._store = store
        self._job_id = job_id
        self._run_id = ""
        is_used = any(stage.is_splittable for stage in spec.stages)
        self._listing = start_call(list_parts, store) if is_used else None
        self._has_parts = False

    def load_parts(self, run_id: str) -> list[PartId]:
        """Return the parts that the run has stored under earlier coordinators."""
        self._run_id, listing, self._listing = run_id, self._listing, None
        items = listing.result() if listing else []
        self._has_parts |= bool(items)
        run_key = self._job_id, run_id
        return [i.part for i in items if i.is_complete and (i.job_id, i.run_id) == run_key]

    def delete_parts(self, parts: list[PartId]) -> None:
        self._has_parts = True
        paths = [build_part_path(self._job_id, self._run_id, part) for part in parts]
        delete_garbage([lambda: self._store.delete(paths)])

    def delete_remaining_parts(self) -> None:
        """Call it when all inputs have an outcome. It also removes the parts of earlier jobs."""
        if self._has_parts:
            store = self._store
            delete_garbage([lambda: store.delete([item.path for item in list_parts(store)])])
