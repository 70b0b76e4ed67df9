"""Asks the workers of other jobs whether they have what a job's own workers have agreed on.

They answer without leaving their jobs, and so cannot run a stage. A survey therefore decides only
whether the job must borrow them for a vote. See journal/cluster-majority.md.
"""

import math
from collections.abc import Collection, Set
from itertools import islice
from typing import Literal

from headrace.coordinator.scheduling.electorate import count_missing_votes

# While answers are missing, the workers that have left are looked for this often.
_RECOUNT_INTERVAL_S = 1.0


class Survey:
    """The survey of one value. Workers that have not answered by `deadline_s` abstain.

    One voter is asked too, as a control. If it has another value outside the job, the job has
    chosen its own, as with `requirements`, and no other worker can confirm that.
    """

    def __init__(self, deadline_s: float) -> None:
        self.state: Literal["open", "passed", "failed"] = "open"
        self._deadline_s = deadline_s
        self._recount_s = -math.inf
        self._control_id = ""
        self._awaited_ids: set[str] = set()
        # By worker id: whether it has the value, or None if it has nothing to compare.
        self._answers: dict[str, bool | None] = {}

    def is_waiting(self, time_s: float) -> bool:
        return self.state == "open" and bool(self._awaited_ids) and time_s < self._recount_s

    def record_answer(self, worker_id: str, answer: bool | None) -> None:
        self._awaited_ids.discard(worker_id)
        self._answers[worker_id] = answer

    def advance(
        self, winner_ids: Set[str], voter_count: int, busy_ids: Collection[str], time_s: float
    ) -> list[str]:
        """Update `state`, and return the workers to ask now: no more than a majority needs.

        Args:
            winner_ids: The job's workers that have voted for the value.
            voter_count: All workers that count, apart from `busy_ids`, which serve other jobs.
        """
        self._recount_s = time_s + _RECOUNT_INTERVAL_S
        if time_s >= self._deadline_s:
            self._answers = dict.fromkeys(busy_ids) | self._answers
        if self._control_id not in winner_ids:
            self._control_id = min(winner_ids)
        answers = [self._answers.get(worker_id, False) for worker_id in busy_ids]
        missing_count = count_missing_votes(
            len(winner_ids) + answers.count(True), voter_count + len(answers) - answers.count(None)
        )
        if not missing_count or self._answers.get(self._control_id, True) is not True:
            self.state = "passed"
            return []
        self._awaited_ids.intersection_update([self._control_id, *busy_ids])
        unasked_ids = (k for k in busy_ids if k not in self._answers and k not in self._awaited_ids)
        awaited_count = len(self._awaited_ids - {self._control_id})
        worker_ids = list(islice(unasked_ids, max(missing_count - awaited_count, 0)))
        if self._control_id not in self._answers and self._control_id not in self._awaited_ids:
            worker_ids.append(self._control_id)
        self._awaited_ids.update(worker_ids)
        if not self._awaited_ids or time_s >= self._deadline_s:
            self.state = "failed"
            return []
        return worker_ids
