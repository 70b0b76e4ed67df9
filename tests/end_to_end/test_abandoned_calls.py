"""A later fused stage fails while a repeated flat_map call has unread rows."""

import contextlib
import gc

import pytest

import headrace as hr

pytestmark = pytest.mark.slow

INPUT_COUNT, INVALID_INDEXES = 60, (10, 30, 50)


@pytest.mark.parametrize("is_collected", [False, True], ids=["kept", "collected during a call"])
def test_no_input_gets_the_rows_of_another(run_pipeline, tmp_path, is_collected):
    def decode_clip(row):
        return [{"clip": row["index"], "frame": index} for index in range(3)]

    def detect_boxes(row):
        if row["frame"] == 0 and row["clip"] % 2 == 0:
            with contextlib.suppress(FileExistsError):
                (tmp_path / f"failed-{row['clip']}").mkdir()
                raise RuntimeError("the service is overloaded")
        return [row | {"box": index} for index in range(2)]

    def classify_box(row):
        gc.disable()
        if is_collected and row["clip"] % 4 == 0 and row["frame"] == 0:
            gc.collect()
        if row["clip"] in INVALID_INDEXES:
            error = ValueError("the box is invalid")  # Its traceback refers to this variable.
            raise error
        return row

    inputs = hr.from_items([{"input_id": str(i), "index": i} for i in range(INPUT_COUNT)])
    pipeline = inputs.flat_map(decode_clip).flat_map(detect_boxes).map(classify_box)

    rows, entries = run_pipeline(pipeline)

    assert rows == {
        str(clip): [{"clip": clip, "frame": f, "box": b} for f in range(3) for b in range(2)]
        for clip in range(INPUT_COUNT)
        if clip not in INVALID_INDEXES
    }
    assert entries.keys() == set(map(str, INVALID_INDEXES))


def test_failure_does_not_close_a_generator_that_serves_all_calls(run_pipeline):
    class Service:
        def __init__(self):
            self.results = self.serve_requests()

        def serve_requests(self):
            while True:
                try:
                    yield 60 // (self.index - 3)
                except ZeroDivisionError as error:
                    yield error

        def __call__(self, row):
            self.index = row["index"]
            if isinstance(result := next(self.results, None), Exception):
                raise result
            return {"value": result}

    inputs = hr.from_items([{"input_id": str(i), "index": i} for i in range(INPUT_COUNT)])

    rows, entries = run_pipeline(inputs.map(Service, max_concurrency=1))

    assert rows == {str(i): [{"value": 60 // (i - 3)}] for i in range(INPUT_COUNT) if i != 3}
    assert entries.keys() == {"3"}
