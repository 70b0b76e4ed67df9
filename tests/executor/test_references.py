"""A fused stage gets a generator's array without a copy only if no stage can tell."""

import contextlib
import itertools
import random
import sys
import textwrap
import weakref

import numpy as np
import pytest

from headrace.executor.buffers import BufferPool
from headrace.executor.isolation import isolate_row
from headrace.units import MIB

FRAME_COUNT = 4


@pytest.fixture(autouse=True)
def hide_coverage_tracer(monkeypatch):
    monkeypatch.setattr(sys, "gettrace", lambda: None)


def create_frame():
    return np.ones(MIB, np.uint8)


def decode_frames():
    for _ in range(FRAME_COUNT):
        frame = create_frame()
        remaining = memoryview(frame).cast("B")
        while remaining.nbytes:
            remaining = remaining[MIB // 2 :]
        yield frame


def yield_variable():
    for _ in range(FRAME_COUNT):
        frame = create_frame()
        yield {"frame": frame}


def yield_row_variable():
    for _ in range(FRAME_COUNT):
        row = {"frame": create_frame()}
        yield row


def yield_view():
    for frame in decode_frames():
        yield {"frame": frame.reshape(-1)}


def yield_enumerated():
    for index, frame in enumerate(decode_frames()):
        yield {"frame": frame, "index": index}


def yield_zipped():
    for _, frame in zip(itertools.count(), decode_frames()):
        yield {"frame": frame}


def yield_delegated():
    yield from ({"frame": frame} for frame in decode_frames())


def reuse_buffer(values):
    frame = create_frame()
    for _ in range(FRAME_COUNT):
        values.append(frame[0])
        yield {"frame": frame}


def read_previous_frame(values):
    previous = create_frame()
    for frame in decode_frames():
        values.append(previous[0])
        previous = frame
        yield {"frame": frame}


def read_after_loop(values):
    for frame in decode_frames():
        yield {"frame": frame}
    values.append(frame[0])


def read_in_handler(values):
    frames = decode_frames()
    try:
        while True:
            frame = next(frames)
            yield {"frame": frame}
    except StopIteration:
        values.append(frame[0])


def read_in_closure(values):
    def read_frame():
        values.append(frame[0])

    for frame in decode_frames():
        yield {"frame": frame}
        read_frame()


def read_view(values):
    for frame in decode_frames():
        view = frame[:1]
        yield {"frame": frame}
        values.append(view[0])


def read_enumerated_pair(values):
    for pair in enumerate(decode_frames()):
        yield {"frame": pair[1]}
        values.append(pair[1][0])


def read_row(values):
    for frame in decode_frames():
        yield (row := {"frame": frame})
        values.append(row["frame"][0])


def read_from_stack(values):
    for frame in decode_frames():
        values.append(np.take(frame, 0, (yield {"frame": frame})))


def read_weak_reference(values):
    for frame in decode_frames():
        reference = weakref.ref(frame)
        yield {"frame": frame}
        values.append(reference()[0])


def read_locals(values):
    for frame in decode_frames():
        yield {"frame": frame}
    values.append(locals()["frame"][0])


def evaluate_variable(name):
    return sys._getframe(1).f_locals[name][0]


def read_in_callee(values):
    for frame in decode_frames():
        yield {"frame": frame}
        values.append(evaluate_variable("frame"))


def read_in_nested_generator(values):
    for row in reuse_buffer(values):
        frame = row["frame"]
        yield {"frame": frame}


def overwrite_frames(rows):
    """Modify each frame as a fused stage may, and return whether each was copied first."""
    copy_flags = []
    for row in map(dict, rows):
        address = row["frame"].ctypes.data
        isolate_row(row, BufferPool(), rows)["frame"][:] = 0
        copy_flags.append(row["frame"].ctypes.data != address)
    return copy_flags


@pytest.mark.parametrize(
    "generate_rows",
    [
        *(yield_variable, yield_row_variable, yield_view),
        *(yield_enumerated, yield_zipped, yield_delegated),
    ],
)
def test_frame_that_its_generator_never_reads_again_is_not_copied(generate_rows):
    assert overwrite_frames(generate_rows())[1:] == [False] * (FRAME_COUNT - 1)


@pytest.mark.parametrize(
    "generate_rows",
    [
        *(reuse_buffer, read_previous_frame, read_after_loop, read_in_handler, read_in_closure),
        *(read_view, read_enumerated_pair, read_row, read_from_stack, read_weak_reference),
        *(read_locals, read_in_callee, read_in_nested_generator),
    ],
)
def test_generator_does_not_see_a_modification_by_the_next_stage(generate_rows):
    values = []

    overwrite_frames(generate_rows(values))

    assert set(values) == {1}


def test_every_frame_is_copied_under_a_debugger(monkeypatch):
    monkeypatch.setattr(sys, "gettrace", lambda: print)

    assert all(overwrite_frames(yield_variable()))


def draw_block(rng, depth):
    statements = [
        *["{x} = create_frame()", "yield dict(frame={x})"] * 4,
        *("{x} = {y}", "{x} = {y}[:]", "values.append({x}[0])", "{x}[0] += 1", "del {x}"),
        "if rng.random() < 0.3: raise NameError",
    ]
    compound_statements = [
        "for _ in range(3):\n{first}",
        "for _, {x} in enumerate(decode_frames()):\n{first}\n    if rng.random() < 0.2: break",
        "if rng.random() < 0.5:\n{first}\nelse:\n{second}",
        "try:\n{first}\nexcept NameError:\n{second}",
        "try:\n{first}\nfinally:\n{second}",
    ]
    lines = []
    for template in rng.choices(statements + compound_statements * depth, k=rng.randint(1, 3)):
        blocks = {name: draw_block(rng, depth - 1) for name in ("first", "second") if depth}
        lines.append(template.format(x=rng.choice("ab"), y=rng.choice("ab"), **blocks))
    return textwrap.indent("\n".join(lines), "    ")


def run_program(source, *, is_analyzed):
    """Return what the generator and a stage that modifies and keeps frames observe."""
    exec(source, variables := dict(globals()))
    values, kept_frames, uncopied_count = [], [], 0
    rows = variables["generate_rows"](values, random.Random(0), create_frame(), create_frame())
    with contextlib.suppress(NameError):
        for row in map(dict, rows):
            address = row["frame"].ctypes.data
            isolate_row(row, BufferPool(), rows if is_analyzed else None)["frame"][0] += 10
            uncopied_count += row["frame"].ctypes.data == address
            values += [frame[0] for frame in (row["frame"], *kept_frames)]
            kept_frames[:] = [row["frame"]] if len(values) % 3 == 0 else []
    return values, uncopied_count


def test_random_generator_gives_the_same_values_as_with_a_copy_of_every_frame():
    total_uncopied_count = 0
    for seed in range(300):
        source = "def generate_rows(values, rng, a, b):\n" + draw_block(random.Random(seed), 2)
        source += "\n    yield from ()"

        values, uncopied_count = run_program(source, is_analyzed=True)

        assert values == run_program(source, is_analyzed=False)[0], source
        total_uncopied_count += uncopied_count
    assert total_uncopied_count > 50
