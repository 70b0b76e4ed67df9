from headrace.coordinator.logs import MAX_LOGGED_INPUTS_PER_CAUSE, LogRing
from headrace.protocol.messages.failure import Failure


def test_each_cause_is_logged_with_one_traceback():
    logs = LogRing(lambda: 0.0)
    for error_type in ("KeyError", "OSError"):
        failure = Failure(stage="parse", error_type=error_type, message="x", traceback="Traceback")
        start_index = logs.next_index

        for attempt_index in range(100):
            logs.add_failure(f"input-{attempt_index // 2}", failure)

        assert [record.text for record in logs.read_records(start_index)] == [
            "Traceback",
            *[f"{error_type}: x"] * (MAX_LOGGED_INPUTS_PER_CAUSE - 1),
            f"more inputs fail with {error_type} in stage 'parse', and are not logged",
        ]
