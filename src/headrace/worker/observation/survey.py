"""Compares what the workers of a job have read with this machine, without running a stage."""

import re
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from headrace.protocol.messages.control import ReportSurvey, SurveyObservations
from headrace.protocol.messages.observation import MISSING_VALUE, Observation
from headrace.worker.observation.file_reader import FileReader
from headrace.worker.observation.libraries import find_library

_SNAPSHOT_PATTERN = re.compile(r"(.*/models--[^/]+)/snapshots/[^/]+/(.*)")


async def answer_survey(
    survey: SurveyObservations, send_report: Callable[[ReportSurvey], None]
) -> None:
    with closing(FileReader()) as reader:
        answers = [(item.key, await _compare_value(reader, item)) for item in survey.observations]
    send_report(ReportSurvey(survey.run_id, answers))


async def _compare_value(reader: FileReader, observation: Observation) -> bool | None:
    if observation.kind == "library":
        library = await reader.run_call(partial(find_library, observation.identifier))
        return library.version == observation.value if library else None
    if observation.kind == "file":
        digest = await _read_digest(reader, observation.name)
        is_missing = not digest and observation.value == MISSING_VALUE
        return digest == observation.value if digest else is_missing or None
    # Without one of its files, a constructor would load or download something else.
    for file in observation.files:
        if await _read_digest(reader, file.relative_path or file.path) != file.digest:
            return False
    return True


async def _read_digest(reader: FileReader, path: str) -> str | None:
    path = await reader.run_call(partial(_select_current_snapshot, path))
    stamp = await reader.read_stamp(path)
    return await reader.compute_digest(path, stamp) if stamp else None


def _select_current_snapshot(path: str) -> str:
    """The Hugging Face cache keeps a model's earlier commits beside the one that it would load."""
    if match := _SNAPSHOT_PATTERN.fullmatch(path):
        with suppress(OSError, ValueError):
            commit = Path(match[1], "refs", "main").read_text().strip()
            return f"{match[1]}/snapshots/{commit}/{match[2]}"
    return path
