"""The files and libraries that one table has recorded, under the stage indexes of the job."""

from collections.abc import Callable, Iterable

from msgspec.structs import replace

from headrace.protocol.fingerprint_components import is_volatile_in
from headrace.protocol.messages.job import JobSpec
from headrace.protocol.messages.observation import (
    INSTALLED_CONSTRUCTION,
    Observation,
    ObservationKey,
    get_file_quota,
    is_volatile,
)
from headrace.protocol.release import get_release


class ObservationRecord:
    """A table's record has only the stages of its own pipeline, with their indexes in that.

    Attributes:
        stages: By index in the job: each of those stages, with its name and `volatile_files`.
        recorded: What the table had when the run started, without its volatile files.
        own_observations: The part of that from which this job has committed rows.
        accepted: What the workers of the run have agreed on, in all stages. `Agreement` sets it.
        change: Set if a file differs from `recorded` and `on_change` is "reprocess". All outcomes
            must then be invalidated, and the run opened again.
        has_volatile_change: A stage has opened a volatile file that is not as it was for the first
            rows of the table.
        is_replaying: Returns whether the table's replay has no verdict yet. `JobReplay` sets it.
        has_code_change: With `on_change="replay"`: recorded code differs, so the replay is strict.
    """

    def __init__(
        self, spec: JobSpec, table_index: int, recorded: list[Observation], job_id: str = ""
    ) -> None:
        self.table_index = table_index
        self.on_change = spec.tables[table_index].on_change
        self.change = ""
        self.has_volatile_change = self.has_code_change = False
        self.is_replaying: Callable[[], bool] = lambda: False
        self.accepted: dict[ObservationKey, Observation] = {}
        self._job_id = job_id
        self._indexes = spec.list_table_stages(table_index)
        self.stages = dict(zip(self._indexes, spec.select_table(table_index).stages, strict=True))
        items = [replace(item, stage_index=self._indexes[item.stage_index]) for item in recorded]
        self.recorded = {item.key: self.remove_volatile_files(item) for item in items}
        self.own_observations = [
            _remove_files(item, spec.stages[item.stage_index].volatile_files)
            for item in items
            if job_id and item.job_id == self._get_owner_id(item) and item.kind != "volatile"
        ]
        self._volatile_files: dict[ObservationKey, Observation] = {}

    @property
    def has_binding_change(self) -> bool:
        """Whether the workers have accepted a value that a job without "keep" would refuse."""
        return any(
            self.has_other_value(item) and self.recorded[key].is_binding_for(item)
            for key, item in self.accepted.items()
        )

    def remove_volatile_files(self, observation: Observation) -> Observation:
        """The workers observe a file of a shared stage unless it is volatile for all tables."""
        return _remove_files(observation, self.stages[observation.stage_index].volatile_files)

    def find_reference(self, observation: Observation) -> Observation | None:
        """Return the recorded value with which `observation` must be compared, if there is one."""
        recorded = self.recorded.get(observation.key)
        return None if recorded and self._is_volatile(observation) else recorded

    def has_other_value(self, observation: Observation) -> bool:
        recorded = self.find_reference(observation)
        return not (
            recorded is None or recorded.agrees_with(self.remove_volatile_files(observation))
        )

    def defer_to_replay(self, observation: Observation) -> bool:
        """Return whether the replay decides about an `observation` that differs from the record."""
        if observation.kind != "code" or self.on_change != "replay" or not self.is_replaying():
            return False
        self.has_code_change = True
        return True

    def add_volatile_file(self, observation: Observation) -> None:
        if observation.stage_index in self.stages and (
            not observation.volatile_path or self._is_volatile(observation)
        ):
            observation = replace(observation, volatile_path="")
            self.has_volatile_change |= self.recorded.get(observation.key) != observation
            if not self.recorded and len(self._volatile_files) < get_file_quota(observation).limit:
                self._volatile_files.setdefault(observation.key, observation)

    def list_observations(self) -> list[Observation]:
        """Return what the table must record no later than the rows that have been reported."""
        accepted = (
            replace(item, job_id=self._get_owner_id(item), volatile_path="", position=None)
            for item in self.accepted.values()
            if item.key[1:] != ("construction", INSTALLED_CONSTRUCTION)
        )
        return [
            replace(item, stage_index=self._indexes.index(item.stage_index))
            for item in (*accepted, *self._volatile_files.values())
            if item.stage_index in self.stages
        ]

    def _is_volatile(self, observation: Observation) -> bool:
        if observation.kind == "code":
            fingerprint = self.stages[observation.stage_index].fingerprint
            return is_volatile_in(observation.identifier, fingerprint)
        path = observation.volatile_path
        return bool(path) and is_volatile(path, self.stages[observation.stage_index].volatile_files)

    def _get_owner_id(self, observation: Observation) -> str:
        """An upgrade replaces libraries too, so its workers vote on them as for a new job."""
        is_library = self._job_id and observation.kind == "library"
        return f"{self._job_id} {get_release()}" if is_library else self._job_id


def _remove_files(observation: Observation, patterns: Iterable[str]) -> Observation:
    files = [file for file in observation.files if not is_volatile(file.path, patterns)]
    return replace(observation, files=tuple(files))
