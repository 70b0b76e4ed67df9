"""Makes the workers of a job agree on the files and libraries that each stage reads.

No row is computed from an observation before it is accepted, and an accepted one holds for the
rest of the job. See journal/observed-files.md and journal/cluster-majority.md.
"""

import math
import os
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from operator import countOf

from msgspec.structs import replace

from headrace.coordinator.commands import Outbox
from headrace.coordinator.logs import name_table
from headrace.coordinator.observation_records import ObservationRecord
from headrace.coordinator.scheduling.electorate import (
    Electorate,
    OutsideVoters,
    count_missing_votes,
)
from headrace.coordinator.scheduling.membership import Membership
from headrace.coordinator.survey import Survey
from headrace.coordinator.write_polls import WritePolls
from headrace.protocol.messages.control import (
    ReportObservations,
    ReportSurvey,
    SurveyObservations,
    UpdateObservations,
)
from headrace.protocol.messages.job import JobSpec, WorkerSpec
from headrace.protocol.messages.observation import (
    GATE_CONSTRUCTION,
    MISSING_VALUE,
    PYTHON_CONSTRUCTION,
    RETRACTED_VALUE,
    Observation,
    ObservationKey,
    find_changed_file,
    get_file_quota,
)
from headrace.table.commit.pipelines import build_file_refusal, describe_volatile_remedy

# A worker that has not answered after this long abstains, since its constructor may hang.
VOTE_TIMEOUT_S = 120.0
_MAX_NAMED_GROUP_COUNT, _MAX_NAMED_WORKER_COUNT = 4, 3


@dataclass(slots=True)
class _Group:
    observation: Observation
    worker_ids: set[str] = field(default_factory=set)


@dataclass(slots=True)
class _Ballot:
    """The votes on one key. It is open once the stage's workers have been asked."""

    proposal: Observation
    # The record with which the votes are compared, and whether its table refuses another value.
    recorded: Observation | None = None
    refuses_changes: bool = False
    groups: list[_Group] = field(default_factory=list)
    awaited_ids: set[str] = field(default_factory=set)
    deadline_s: float | None = None
    # The job has needed the votes of other jobs' workers, and keeps its own until the decision.
    is_borrowing: bool = False
    survey: Survey | None = None

    def count_voters(self) -> int:
        """Return how many members of the job have voted or are awaited."""
        return len(self.awaited_ids) + sum(len(group.worker_ids) for group in self.groups)

    def find_largest_group(self) -> _Group | None:
        return max(self.groups, key=lambda group: len(group.worker_ids), default=None)

    def add_vote(self, worker_id: str, observation: Observation) -> None:
        self.proposal = _narrow_readers(self.proposal, observation)
        self.awaited_ids.discard(worker_id)
        group = next((g for g in self.groups if g.observation.agrees_with(observation)), None)
        if group is None:
            self.groups.append(group := _Group(observation))
        group.worker_ids.add(worker_id)

    def remove_worker(self, worker_id: str) -> None:
        self.awaited_ids.discard(worker_id)
        for group in self.groups:
            group.worker_ids.discard(worker_id)
        self.groups = [group for group in self.groups if group.worker_ids]


class Agreement:
    """Call `advance` after each event. `records` are those of the tables that have work.

    Attributes:
        fault: Set if the job must fail with this message.
        missing_voter_counts: For each stage index with a ballot that borrows workers: how many more
            must join the job.
    """

    def __init__(
        self,
        run_id: str,
        spec: JobSpec,
        records: list[ObservationRecord],
        membership: Membership,
        outbox: Outbox,
        *,
        electorate: Electorate | None = None,
    ) -> None:
        self.fault = ""
        self.missing_voter_counts: dict[int, int] = {}
        self._run_id = run_id
        self._electorate = electorate or Electorate()
        # By stage index, for the duration of one `advance`.
        self._outside_voters: dict[int, OutsideVoters] = {}
        self._spec = spec
        self._membership = membership
        self._outbox = outbox
        self._records = records
        self._recorded = {key: item for record in records for key, item in record.recorded.items()}
        # Under an earlier coordinator, this job has committed rows from these.
        self._accepted = {item.key: item for record in records for item in record.own_observations}
        # Those that contradict another table, which may have had no work then. The first report
        # accepts or refuses each, because only a worker knows the path of a file.
        self._resumed = {
            key: self._accepted.pop(key)
            for key, item in list(self._accepted.items())
            if any(record.has_other_value(item) for record in records)
        }
        for record in records:
            record.accepted = self._accepted
        self._ballots: dict[ObservationKey, _Ballot] = {}
        # The workers that have the run, also those that drain.
        self._workers: dict[str, WorkerSpec] = {}
        self._worker_faults: dict[str, str] = {}
        # The keys that were accepted or narrowed since the last `advance`.
        self._unsent_keys: set[ObservationKey] = set()
        # The first value of each undecided key that had a survey. An answer names only the key.
        self._survey_values: dict[ObservationKey, Observation] = {}
        # By worker id, for the duration of one `advance`: the values that it is asked about.
        self._surveyed: defaultdict[str, list[Observation]] = defaultdict(list)
        self._write_polls = WritePolls(run_id, outbox.send_message, VOTE_TIMEOUT_S)

    @property
    def _is_stopped(self) -> bool:
        return bool(self.fault) or any(record.change for record in self._records)

    def add_worker(self, spec: WorkerSpec) -> None:
        worker_id = spec.worker_id
        self._workers[worker_id] = spec
        queries = []
        for ballot in self._ballots.values():
            voters = self._membership.workers_by_stage[ballot.proposal.stage_index]
            if ballot.deadline_s is not None and worker_id in voters:
                ballot.awaited_ids.add(worker_id)
                if ballot.is_borrowing:
                    ballot.deadline_s = math.inf  # The next `advance` restarts the timeout.
                queries.append(replace(ballot.proposal, files=()))
        items = (item for record in self._records for item in record.recorded.values())
        recorded = list({(i.key, i.value): i for i in items if i.kind == "file"}.values())
        self._send_update(worker_id, recorded, list(self._accepted.values()), queries)
        self._write_polls.add_worker(worker_id)

    def remove_worker(self, worker_id: str) -> None:
        self._workers.pop(worker_id, None)
        self._write_polls.remove_worker(worker_id)
        for ballot in self._ballots.values():
            ballot.remove_worker(worker_id)

    def handle_report(self, worker_id: str, report: ReportObservations) -> None:
        self._write_polls.handle_report(worker_id, report, self._workers)
        for observation in report.accepted:
            accepted = self._accepted.get(key := observation.key)
            if accepted is None or observation.revision > accepted.revision:
                if key not in self._resumed:
                    self._accept(observation)  # Rows may come from it, so no vote can change it.
            elif observation.revision < accepted.revision or key in self._ballots:
                continue  # The worker has not opened the file since it changed with its input.
            self._add_vote(worker_id, observation)
        for key in report.abstentions:
            if key in self._ballots:
                self._ballots[key].awaited_ids.discard(worker_id)
        for observation in report.observed:
            if observation.kind == "volatile":
                for record in self._records:
                    record.add_volatile_file(observation)
            elif observation.kind == "own":
                self._add_own_file(replace(observation, kind="file"))
            else:
                self._propose_changed_input_file(observation)
                self._add_vote(worker_id, observation)

    def contradicts_input_file(self, observation: Observation) -> bool:
        """Return whether a file of a single input has changed without a new attempt at that."""
        known = self._accepted.get(observation.key) or self._recorded.get(observation.key)
        if not (known and known.readers) or known.agrees_with(observation):
            return False
        return known.is_binding_for(observation)

    def handle_survey_report(self, worker_id: str, report: ReportSurvey) -> None:
        for key, answer in report.answers:
            if (ballot := self._ballots.get(key)) and ballot.survey:
                ballot.survey.record_answer(worker_id, answer)

    def advance(self, time_s: float) -> None:
        """Decide the ballots that can be decided, and send the results and the new queries."""
        self.missing_voter_counts.clear()
        self._outside_voters.clear()
        self._write_polls.advance(time_s)
        if self._is_stopped or not (self._ballots or self._unsent_keys):
            return
        ballots = self._open_ballots(time_s)
        for ballot in list(self._ballots.values()):
            if ballot.deadline_s is not None:
                if ballot.deadline_s == math.inf:
                    ballot.deadline_s = time_s + VOTE_TIMEOUT_S
                elif time_s >= ballot.deadline_s:
                    ballot.awaited_ids.clear()
                self._decide_ballot(ballot, time_s)
        while self._surveyed:
            worker_id, observations = self._surveyed.popitem()
            self._outbox.send_message(worker_id, SurveyObservations(self._run_id, observations))
        if self._is_stopped:
            return
        accepted = [self._accepted[key] for key in sorted(self._unsent_keys)]
        self._unsent_keys.clear()
        queries = [
            (replace(ballot.proposal, files=()), ballot.awaited_ids)
            for ballot in ballots
            if ballot.proposal.key in self._ballots
        ]
        for worker_id in self._workers if accepted or queries else ():
            own_queries = [query for query, awaited_ids in queries if worker_id in awaited_ids]
            self._send_update(worker_id, [], accepted, own_queries)

    def take_worker_faults(self) -> list[tuple[WorkerSpec, str]]:
        """Return each worker that differs, and why it must leave the job."""
        faults, self._worker_faults = self._worker_faults, {}
        return [
            (self._workers[key], fault) for key, fault in faults.items() if key in self._workers
        ]

    def _add_vote(self, worker_id: str, observation: Observation) -> None:
        if resumed := self._resumed.pop(observation.key, None):
            name, path = observation.name, observation.volatile_path
            self._accept(replace(resumed, name=name, volatile_path=path))
        accepted = self._accepted.get(observation.key)
        if accepted is None or observation.key in self._ballots:
            if observation.key not in self._ballots:
                if (gate := self._get_gate_record(observation)) and gate.key not in self._ballots:
                    self._ballots[gate.key] = self._build_ballot(gate)
                self._ballots[observation.key] = self._build_ballot(observation)
            self._ballots[observation.key].add_vote(worker_id, observation)
        elif not accepted.agrees_with(observation):
            self._worker_faults.setdefault(worker_id, self._describe_fault(observation, accepted))
        else:
            narrowed = _narrow_readers(accepted, observation)
            if observation.position is not None and observation.readers is not None:
                narrowed = replace(narrowed, position=observation.position)
            if narrowed != accepted:
                self._accept(narrowed)

    def _add_own_file(self, observation: Observation) -> None:
        """Record a file that a stage has written, without a vote, since each worker has its own.

        It is retracted if the job has another version of it too.
        """
        accepted = self._accepted.get(key := observation.key)
        if known := accepted or self._recorded.get(key):
            if not known.is_retractable or (accepted and accepted.value == RETRACTED_VALUE):
                return
            if known.value == observation.value:
                observation = _narrow_readers(observation, known)
            elif accepted:
                observation = replace(observation, value=RETRACTED_VALUE)
        else:
            quota = get_file_quota(observation)
            quotas = map(get_file_quota, (self._recorded | self._accepted).values())
            if countOf(quotas, quota) >= quota.limit:
                return
        # Another worker's ballot is about a file that is older than the job, and takes precedence.
        if key in self._ballots and not self._ballots[key].proposal.is_retractable:
            return
        if observation != accepted:
            self._set_accepted(observation)

    def _propose_changed_input_file(self, observation: Observation) -> None:
        """With `watch_s`, a file that only one input reads may change with it during the job.

        The accepted value holds until the ballot has a winner.
        """
        accepted = self._accepted.get(observation.key)
        if not (self._spec.watch_s and accepted and accepted.kind == "file"):
            return
        if observation.position is not None and observation.position == accepted.position:
            return  # This version of the input has read the accepted value.
        if not (accepted.agrees_with(observation) or accepted.is_binding_for(observation)):
            proposal = _narrow_readers(observation, accepted)
            self._ballots.setdefault(observation.key, self._build_ballot(proposal))

    def _build_ballot(self, proposal: Observation) -> _Ballot:
        """The reference is a table that compares all of `proposal`, preferably one that refuses."""
        for record in sorted(self._records, key=_refuses_changes, reverse=True):
            recorded = record.find_reference(proposal)
            if recorded and record.remove_volatile_files(proposal) == proposal:
                return _Ballot(proposal, recorded, _refuses_changes(record))
        return _Ballot(proposal)

    def _get_gate_record(self, observation: Observation) -> Observation | None:
        """Return the record that gated workers must confirm before `observation` is accepted.

        Otherwise a worker without the gate would compute rows from a changed native file meanwhile.
        """
        if observation.key[1:] != ("construction", PYTHON_CONSTRUCTION):
            return None
        recorded = self._recorded.get((observation.stage_index, "construction", GATE_CONSTRUCTION))
        return (
            recorded if recorded and recorded.files and recorded.key not in self._accepted else None
        )

    def _open_ballots(self, time_s: float) -> list[_Ballot]:
        """Open and return the new ballots. A file's ballot waits for room in the record."""
        new_ballots = [ballot for ballot in self._ballots.values() if ballot.deadline_s is None]
        if not new_ballots:
            return []
        known = self._recorded | self._accepted
        known_counts = Counter(map(get_file_quota, known.values()))
        open_counts = Counter(
            get_file_quota(ballot.proposal)
            for key, ballot in self._ballots.items()
            if ballot.deadline_s is not None and key not in known
        )
        opened = []
        for ballot in new_ballots:
            proposal, quota = ballot.proposal, get_file_quota(ballot.proposal)
            if proposal.kind == "file" and proposal.key not in known:
                if known_counts[quota] >= quota.limit:
                    del self._ballots[proposal.key]  # Its workers count the same, and proceed.
                if known_counts[quota] + open_counts[quota] >= quota.limit:
                    continue
                open_counts[quota] += 1
            voter_ids = (
                ()
                if proposal.is_in_row and not self._contradicts_record(ballot)
                else self._membership.workers_by_stage[proposal.stage_index]
            )
            ballot.awaited_ids = set(voter_ids).difference(*(g.worker_ids for g in ballot.groups))
            ballot.deadline_s = time_s + VOTE_TIMEOUT_S
            opened.append(ballot)
        return opened

    def _decide_ballot(self, ballot: _Ballot, time_s: float) -> None:
        if ballot.survey and ballot.survey.is_waiting(time_s):
            return
        if (gate := self._get_gate_record(ballot.proposal)) and gate.key in self._ballots:
            return
        unasked_count = self._count_unasked_voters(ballot)
        if winner := self._select_winner(ballot, unasked_count):
            if self._advance_survey(ballot, winner, time_s):
                self._accept(_narrow_readers(winner.observation, ballot.proposal))
        elif ballot.groups and (unasked_count or (ballot.is_borrowing and ballot.awaited_ids)):
            if self._is_contested(ballot):
                self._request_voters(ballot, unasked_count)
        elif ballot.groups and not ballot.awaited_ids:
            self.fault = self.fault or self._describe_groups(ballot)
        elif not ballot.awaited_ids:
            del self._ballots[ballot.proposal.key]

    def _advance_survey(self, ballot: _Ballot, winner: _Group, time_s: float) -> bool:
        """Return whether `winner` has the table's record or the cluster's majority behind it."""
        value = winner.observation
        if ballot.recorded or ballot.proposal.is_in_row or self._is_contested(ballot):
            return True
        files = tuple(file for file in value.files if file.role == "required")
        if value.kind == "construction" and not files:
            return True
        ballot.survey = ballot.survey or Survey(time_s + VOTE_TIMEOUT_S)
        if not self._survey_values.setdefault(value.key, value).agrees_with(value):
            ballot.survey.state = "failed"
            return False
        outside = self._get_outside_voters(value.stage_index)
        voter_count = ballot.count_voters() + outside.unassigned_count
        for key in ballot.survey.advance(winner.worker_ids, voter_count, outside.busy_ids, time_s):
            self._surveyed[key].append(replace(value, files=files))
        return ballot.survey.state == "passed"

    def _count_unasked_voters(self, ballot: _Ballot) -> int:
        """Return how many workers outside the job count, although they have no vote yet."""
        proposal = ballot.proposal
        if self._is_contested(ballot):
            return self._get_outside_voters(proposal.stage_index).total_count
        # Counting visits all workers, so it waits until the members alone would decide.
        if ballot.recorded or proposal.is_in_row:
            return 0
        if not self._select_winner(ballot, 0):
            return 0
        return self._get_outside_voters(proposal.stage_index).unassigned_count

    def _get_outside_voters(self, stage_index: int) -> OutsideVoters:
        if stage_index not in self._outside_voters:
            stage = self._spec.stages[stage_index]
            self._outside_voters[stage_index] = self._electorate.count_outside_voters(stage)
        return self._outside_voters[stage_index]

    def _is_contested(self, ballot: _Ballot) -> bool:
        """Return whether the record, another vote, an exclusion or a survey speaks against it."""
        if self._contradicts_record(ballot) or (ballot.survey and ballot.survey.state == "failed"):
            return True
        if ballot.proposal.is_in_row or not ballot.groups:
            return False
        return len(ballot.groups) > 1 or (
            not ballot.recorded
            and all(map(self._electorate.is_excluded, ballot.groups[0].worker_ids))
        )

    def _contradicts_record(self, ballot: _Ballot) -> bool:
        proposal = ballot.proposal
        if (recorded := ballot.recorded) is None:
            return False
        return (proposal.kind == "library" or recorded.is_binding_for(proposal)) and not all(
            recorded.agrees_with(group.observation) for group in ballot.groups
        )

    def _request_voters(self, ballot: _Ballot, unasked_count: int) -> None:
        ballot.is_borrowing, index = True, ballot.proposal.stage_index
        vote_count = len(ballot.awaited_ids) + max(len(g.worker_ids) for g in ballot.groups)
        missing_count = count_missing_votes(vote_count, ballot.count_voters() + unasked_count)
        counts = self.missing_voter_counts
        counts[index] = max(counts.get(index, 0), missing_count)

    def _select_winner(self, ballot: _Ballot, unasked_count: int) -> _Group | None:
        proposal, groups, recorded = ballot.proposal, ballot.groups, ballot.recorded
        matching = next(
            (g for g in groups if recorded and recorded.agrees_with(g.observation)), None
        )
        is_binding = recorded is not None and recorded.is_binding_for(proposal)
        is_binding &= ballot.refuses_changes
        if is_binding and (matching or ballot.awaited_ids or not groups):
            return matching
        largest, voter_count = ballot.find_largest_group(), ballot.count_voters() + unasked_count
        if largest and not count_missing_votes(len(largest.worker_ids), voter_count):
            return largest
        if not (ballot.awaited_ids or unasked_count):
            if is_binding:
                return largest
            if proposal.kind == "library":
                return matching
        # Most stages load no file. They do not wait for the constructors of other workers.
        is_empty = proposal.kind == "construction" and len(groups) == 1 and not proposal.files
        return largest if is_empty and (matching or not recorded) else None

    def _accept(self, observation: Observation) -> None:
        is_refused = False
        for record in self._records:
            if recorded := record.find_reference(observation):
                relevant = record.remove_volatile_files(observation)
                if recorded.agrees_with(relevant):
                    observation = _require_files(observation, recorded)
                    if recorded.is_own:  # An earlier job has written it, and a later one may too.
                        observation = replace(observation, is_own=True)
                elif record.defer_to_replay(observation):
                    continue
                elif recorded.is_binding_for(observation) and record.on_change != "keep":
                    self._refuse_change(record, relevant, recorded)
                    is_refused = True
        if is_refused:
            return
        for record in self._records:
            if recorded := record.find_reference(observation):
                observation = _narrow_readers(observation, recorded)
        self._set_accepted(observation)

    def _set_accepted(self, observation: Observation) -> None:
        if previous := self._accepted.get(observation.key):
            revision = previous.revision + (previous.value != observation.value)
            observation = replace(observation, revision=max(revision, observation.revision))
        self._accepted[observation.key] = observation
        self._unsent_keys.add(observation.key)
        self._survey_values.pop(observation.key, None)
        if ballot := self._ballots.pop(observation.key, None):
            for group in ballot.groups:
                for worker_id in sorted(group.worker_ids):
                    self._add_vote(worker_id, group.observation)

    def _refuse_change(
        self, record: ObservationRecord, observation: Observation, recorded: Observation
    ) -> None:
        stage_name = record.stages[observation.stage_index].name
        path = find_changed_file(observation.files, recorded.files) or observation.name
        if observation.kind == "construction" and path not in {f.path for f in observation.files}:
            difference = f"stage {stage_name!r} no longer reads the file {path}"
        elif observation.kind == "code":
            difference = f"stage {stage_name!r} uses {observation.name}, which has changed"
        elif observation.value == MISSING_VALUE:
            difference = f"stage {stage_name!r} no longer finds the file {path}"
        else:
            difference = f"stage {stage_name!r} reads the file {path}, whose content is new"
        if record.on_change == "reprocess":
            record.change = record.change or difference
        else:
            name = "" if observation.kind == "code" else _select_name(path, observation, recorded)
            refusal = build_file_refusal(difference, name)
            self.fault = self.fault or name_table(self._spec, record.table_index, str(refusal))

    def _describe_fault(self, observation: Observation, accepted: Observation) -> str:
        stage_name = self._spec.stages[observation.stage_index].name
        if observation.kind == "library":
            return (
                f"stage {stage_name!r} imports {observation.name} {observation.value} on this "
                f"worker, but the job uses {accepted.name} {accepted.value}. Install the same "
                "version on all workers, and restart this one"
            )
        if observation.kind == "code":
            return (
                f"stage {stage_name!r} uses {observation.name}, which differs on this worker from "
                "the one that the job uses. Give all workers the same code, and restart this one"
            )
        path = find_changed_file(observation.files, accepted.files) or observation.name
        remedy = describe_volatile_remedy(_select_name(path, observation, accepted))
        return (
            f"the file {path}, which stage {stage_name!r} reads, differs on this worker from the "
            "one that the job uses, or has changed during the job. Give all workers the same file "
            f"and restart this one. If it may differ, {remedy}"
        )

    def _describe_groups(self, ballot: _Ballot) -> str:
        first, second = (group.observation for group in (*ballot.groups, *ballot.groups)[:2])
        path = find_changed_file(first.files, second.files) or ballot.proposal.name
        subject = f"the file {path}"
        remedy = f"file, or {describe_volatile_remedy(_select_name(path, first, second))}"
        if first.kind == "library":
            subject, remedy = f"the version of {first.name}", "version"
        elif first.kind == "code":
            subject, remedy = first.name, "code"
        texts = []
        for group in ballot.groups[:_MAX_NAMED_GROUP_COUNT]:
            other = second if group.observation is first else first
            names = ", ".join(sorted(group.worker_ids)[:_MAX_NAMED_WORKER_COUNT])
            if (omitted_count := len(group.worker_ids) - _MAX_NAMED_WORKER_COUNT) > 0:
                names += f" and {omitted_count} more"
            texts.append(f"{_describe_value(group.observation, other)} on {names}")
        return (
            f"the workers of stage {self._spec.stages[first.stage_index].name!r} differ in "
            f"{subject}, and no group has a majority: {'; '.join(texts)}. Give all workers the "
            f"same {remedy}"
        )

    def _send_update(
        self,
        worker_id: str,
        recorded: list[Observation],
        accepted: list[Observation],
        queries: list[Observation],
    ) -> None:
        if recorded or accepted or queries:
            update = UpdateObservations(self._run_id, recorded, accepted, queries)
            self._outbox.send_message(worker_id, update)


def describe_release_fault(worker_release: str, release: str) -> str | None:
    """Return why a worker with `worker_release` cannot serve a coordinator with `release`."""
    if worker_release == release:
        return None
    return (
        f"it runs another Headrace release ({worker_release}) than the coordinator ({release}), "
        "and waits until one of them is restarted with the other's"
    )


def _refuses_changes(record: ObservationRecord) -> bool:
    return record.on_change not in ("keep", "reprocess")


def _narrow_readers(observation: Observation, other: Observation) -> Observation:
    if other.readers is None:
        return observation
    readers = other.readers if observation.readers is None else observation.readers & other.readers
    return replace(
        observation, readers=readers, is_unnamed=observation.is_unnamed or other.is_unnamed
    )


def _require_files(observation: Observation, recorded: Observation) -> Observation:
    """A file that an earlier job has required stays so, although this one has downloaded it."""
    digests = {file.digest for file in recorded.files if file.role == "required"}
    files = [
        replace(file, role="required") if file.digest in digests and file.role != "exempt" else file
        for file in observation.files
    ]
    return replace(observation, files=tuple(files))


def _select_name(path: str, *observations: Observation) -> str:
    """Return only the file name of a download, whose directory may be temporary."""
    roles = {file.role for item in observations for file in item.files if file.path == path}
    return os.path.basename(path) if "download" in roles else path


def _describe_value(observation: Observation, other: Observation) -> str:
    if observation.kind == "library":
        return observation.value
    if observation.value == MISSING_VALUE:
        return "no such file"
    path = find_changed_file(observation.files, other.files)
    digests = {
        file.path: f"{file.path} with SHA-256 {file.digest[:12]}"
        for file in observation.files
        if file.digest != MISSING_VALUE
    }
    return digests.get(path, "no such file") if path else f"SHA-256 {observation.value[:12]}"
