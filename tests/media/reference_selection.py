"""The selection of frames from a list, against which the selection on arrays is compared."""

import bisect
import itertools
import math

from headrace.media.video.selection import _undo_rounding


def select_frames(selection, frames, tick_s=0):
    """Apply all options. `frames` include one before the segment, if the video has any.

    `frame_count` takes the first frame of each of that many equal intervals. An interval
    without a frame takes the nearest one that is not taken.
    """
    frames, video_frames = itertools.tee(frames)
    candidates = list(selection.filter_frames(frames, tick_s))
    if selection.frame_count is None or len(candidates) <= selection.frame_count:
        return candidates
    first_s, last_s = _measure_span(selection, video_frames)
    times_s = [_undo_rounding(frame.timestamp_s, tick_s) for frame in candidates]
    selected_frames, index = [], -1
    count = selection.frame_count
    starts_s = [first_s + (last_s - first_s) * index / count for index in range(count)]
    for interval_index, (start_s, end_s) in enumerate(itertools.pairwise([*starts_s, math.inf])):
        last_index = len(times_s) - count + interval_index
        index = bisect.bisect_left(times_s, start_s, index + 1, last_index)
        stop = bisect.bisect_left(times_s, end_s, index + 1, last_index + 1)
        selected_frames.append(selection._select_frame(iter(candidates[index:stop])))
    return selected_frames


def _measure_span(selection, frames):
    """Return the part of the segment that the video covers, which has two frames or more."""
    times_s = []
    for frame in frames:
        times_s.append(frame.timestamp_s)
        if frame.timestamp_s >= selection.end_s:
            break
    start_s = max(selection.start_s, times_s[0])
    # The last frame of the video lasts for the mean interval of the segment's frames.
    times_s = times_s[bisect.bisect_left(times_s, start_s) :]
    end_s = times_s[-1] + (times_s[-1] - times_s[0]) / (len(times_s) - 1)
    return start_s, min(selection.end_s, end_s)
