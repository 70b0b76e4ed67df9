"""Selects the samples of one stage from the output of `py-spy record --format raw --threads`."""

import re
from collections import Counter

from headrace.protocol.messages.profile import STAGE_FRAME_PREFIX

Stack = tuple[str, ...]

# The result is kept in the supervisor's memory, and sent in one message.
MAX_FRAME_COUNT = 40_000
_OMITTED_STACK = ("(rare stacks)",)

_THREAD_ID_PATTERN = re.compile(r"^thread \(\w+\)")
_STAGE_FRAME_PATTERN = re.compile(rf"{STAGE_FRAME_PREFIX}(\d+) \(")
# The frames above this one start the process.
_ENTRY_FRAME_PATTERN = re.compile(r"[\w.]*serve_forever \(.*_runner\.py")
# An executor waits for rows within the first of these frames, or directly in the second.
_IDLE_FRAME_PATTERN = re.compile(r"[\w.]*receive_message \(.*context\.py")
_IDLE_LEAF_PATTERN = re.compile(r"[\w.]*serve_forever \(.*batch_call\.py")


def parse_stacks(text: str, stage_offset: int) -> Counter[Stack]:
    """Return the stacks without those of other fused stages, and without waits for rows."""
    counts: Counter[Stack] = Counter()
    for line in text.splitlines():
        folded_stack, _, count = line.rpartition(" ")
        thread, *frames = folded_stack.split(";")
        if not (frames and count.isdigit()):
            continue
        if _IDLE_LEAF_PATTERN.match(frames[-1]) or any(map(_IDLE_FRAME_PATTERN.match, frames)):
            continue
        # A fused stage pulls its rows from the previous one, so the innermost of them is running.
        start, offset = 0, stage_offset
        for index, frame in enumerate(frames):
            if match := _STAGE_FRAME_PATTERN.match(frame):
                start, offset = index + 1, int(match[1])
            elif not start and _ENTRY_FRAME_PATTERN.match(frame):
                start = index + 1
        if offset == stage_offset:
            frames = frames[start:] or frames[-1:]
            counts[_THREAD_ID_PATTERN.sub("thread", thread), *frames] += int(count)
    return counts


def merge_rare_stacks(counts: Counter[Stack]) -> Counter[Stack]:
    """Return the same number of samples, in stacks of about `MAX_FRAME_COUNT` frames together."""
    kept: Counter[Stack] = Counter()
    frame_count = 0
    for stack, count in counts.most_common():
        frame_count += len(stack)
        kept[stack if frame_count <= MAX_FRAME_COUNT else _OMITTED_STACK] += count
    return kept
