"""Fixtures for the simulated clusters."""

import pytest

from headrace.coordinator.replay.worker_checks import CheckResult, WorkerChecks


@pytest.fixture
def matched_workers(monkeypatch):
    """Admit workers as if they had matched already, for a test that counts every call."""
    monkeypatch.setattr(WorkerChecks, "add_worker", lambda *_, **__: CheckResult())
