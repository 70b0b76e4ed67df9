"""The supervisor's part in finding a reused file. See journal/bugs/reused-file.md."""

import os
from collections import OrderedDict

from headrace.executor.state_checks.file_markers import FileMarkers, get_marker_directory
from headrace.memory.opens import OpenCall
from headrace.protocol.messages.executor import Configure, ExecutorFault
from headrace.protocol.status_cell import StatusCell
from headrace.worker.observation.written_files import compute_path_id

_MAX_PATH_COUNT = 4096


class ReusedFileMonitor:
    """Sees the gated opens of one executor, including those of native code and subprocesses."""

    def __init__(self, config: Configure, status: StatusCell) -> None:
        self._stages = config.stages
        self._status = status
        self._markers = FileMarkers(get_marker_directory(config))
        # An executor may read what it has written itself.
        self._truncated_ids: OrderedDict[int, None] = OrderedDict()

    def check_open(self, call: OpenCall) -> ExecutorFault | None:
        """Return the fault that stops the job if `call` reads a file with a marker."""
        path = os.path.normpath(os.fsdecode(call.path))
        if call.flags & os.O_TRUNC:
            self._status.truncated_paths.add_path(path)
            self._truncated_ids[path_id := compute_path_id(path)] = None
            self._truncated_ids.move_to_end(path_id)
            if len(self._truncated_ids) > _MAX_PATH_COUNT:
                self._truncated_ids.popitem(last=False)
            return None
        is_checked = not call.flags & os.O_WRONLY and self._markers
        if not is_checked or compute_path_id(path) in self._truncated_ids:
            return None
        reader_name = self._status.read_status().select_stage(self._stages).name
        if not (text := self._markers.describe_conflict(path, reader_name)):
            return None
        return ExecutorFault(text.encode(errors="backslashreplace").decode(), is_permanent=True)
