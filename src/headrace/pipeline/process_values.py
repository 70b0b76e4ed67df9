"""Values that differ between two runs of one program: random state, times and process ids."""

import contextlib
import datetime
import os
import random
import re
import sys
import time
from pathlib import Path
from typing import Any

# numpy draws 128 bits from the operating system for a generator without a seed.
_SYSTEM_ENTROPY = range(2**96, 2**128)
_MERSENNE_WORD_COUNT = 624
# A date, which an hour, a minute, a second and a time zone may follow, with any separators.
_TIME_PATTERN = re.compile(
    r"(\d{4})[-/._]?(\d\d)[-/._]?(\d\d)(?:[-T_ ]?(\d\d)(?:[-:._]?(\d\d)(?:[-:._]?(\d\d)"
    r"(?:[.,_]?\d{3,9})?)?)?)?(?: ?(?:Z|UTC|(?P<offset>[+-]\d\d:?\d\d)))?"
)
_UNIX_TIME_PATTERN = re.compile(r"\d{10}(\.\d+)?")


def is_process_value(value: object) -> bool:
    """Return whether `value` is the id of this process, or a time since its start."""
    if not isinstance(value, str | int | float | datetime.date):
        return False
    start_ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19])
    age_s = time.clock_gettime(time.CLOCK_BOOTTIME) - start_ticks / os.sysconf("SC_CLK_TCK")
    if isinstance(value, str):
        return _is_recent_time(value, age_s)
    if isinstance(value, datetime.datetime):
        # A value without a time zone is either local time or UTC.
        times = [datetime.datetime.now(zone) for zone in (value.tzinfo, datetime.UTC)]
        ages_s = [(now.replace(tzinfo=value.tzinfo) - value).total_seconds() for now in times]
    elif isinstance(value, datetime.date):
        return datetime.date.fromtimestamp(time.time() - age_s) <= value <= datetime.date.today()
    elif isinstance(value, int | float) and 0 < value < 2**63:
        ages_s = [time.time() - value, time.time() - value / 1e9]
        # After a suspension, `age_s` can exceed the monotonic clock, which would admit any number.
        if isinstance(value, int) and value >= 10**9:
            ages_s.append(time.monotonic() - value / 1e9)
        # A clock counts nanoseconds. A setting has fewer digits, and a computed value has more.
        if round(value, 4) != value == round(value, 9):
            ages_s.append(time.monotonic() - value)
        elif not value % 1:  # `int(time.time())` may precede the start.
            ages_s.append(max(0, time.time() - value - 1) if value <= time.time() else -1)
    else:
        return False
    return value == os.getpid() or any(0 <= elapsed_s <= age_s for elapsed_s in ages_s)


def mask_process_values(arguments: Any) -> Any:
    """Return a tuple or dict without its process values, or `arguments` itself if it has none."""
    values = arguments if type(arguments) is dict else dict(enumerate(arguments))
    masked = {key: ... for key, value in values.items() if is_process_value(value)}
    return values | masked if masked else arguments


def _is_recent_time(text: str, max_age_s: float) -> bool:
    """Return whether all of `text` is a local or UTC time of the last `max_age_s` seconds."""
    with contextlib.suppress(ValueError):
        text = datetime.datetime.strptime(text, "%a %b %d %H:%M:%S %Y").isoformat()  # `ctime`
    # A Unix time can also match `_TIME_PATTERN`.
    if _UNIX_TIME_PATTERN.fullmatch(text) and is_process_value(float(text)):
        return True
    if not (match := _TIME_PATTERN.fullmatch(text)):
        return False
    digits, zones = "".join(match.groups("")[:-1]), [None, datetime.UTC]
    with contextlib.suppress(ValueError):
        zones.append(datetime.datetime.strptime(match["offset"] or "Z", "%z").tzinfo)  # type: ignore[arg-type]

    def format_time(age_s: float, zone: datetime.tzinfo | None) -> str:
        moment = datetime.datetime.fromtimestamp(time.time() - age_s, zone)
        return moment.strftime("%Y%m%d%H%M%S")[: len(digits)]

    return any(format_time(max_age_s, zone) <= digits <= format_time(0, zone) for zone in zones)


def mask_process_names(text: str) -> str:
    """Return `text` without the id of this process and the name of its temporary directory."""
    tempfile = sys.modules.get("tempfile")
    if tempfile and text.startswith(prefix := tempfile.gettempdir() + os.sep):
        name, _, rest = text.removeprefix(prefix).partition(os.sep)
        with contextlib.suppress(OSError, ValueError):
            status = os.stat(prefix + name)
            # `mkdtemp` and `mkstemp` give access to the owner alone.
            if not status.st_mode & 0o077 and is_process_value(status.st_ctime):
                text = f"{prefix}(temporary)/{rest}"
    # A short id would occur in other text by chance.
    return text.replace(str(os.getpid()), "(pid)") if os.getpid() >= 100 else text


def describe_seed(generator: Any) -> list[Any] | None:
    """Return the seed of a random generator, [] if none is known, or None for any other object."""
    if _find_owning_module(generator):
        return []
    if type(generator) is random.Random:
        return _recover_seed_words(generator)
    if not type(generator).__module__.startswith("numpy.random."):
        return None
    sequence = getattr(getattr(generator, "_bit_generator", generator), "seed_seq", generator)
    if (entropy := getattr(sequence, "entropy", None)) is None:
        return None
    return (
        [] if type(entropy) is int and entropy in _SYSTEM_ENTROPY else [entropy, sequence.spawn_key]
    )


def reduce_generator(generator: Any) -> tuple[Any, ...] | None:
    """Return a reduction that gives each process its own state, if `generator` has no seed."""
    if module := _find_owning_module(generator):
        return _get_global_generator, (module,)
    if describe_seed(generator) != []:
        return None
    if type(generator) is random.Random:
        # After a draw, the state no longer shows whether there was a seed.
        is_unused = generator.getstate()[1][-1] == _MERSENNE_WORD_COUNT
        return (random.Random, ()) if is_unused else None
    numpy_random = sys.modules["numpy.random"]
    has_state = isinstance(generator, numpy_random.BitGenerator | numpy_random.RandomState)
    return (type(generator), ()) if has_state else None


def _get_global_generator(module: Any) -> object:
    return module.random.__self__


def _find_owning_module(generator: object) -> object:
    """Return the module whose functions, such as `random.uniform`, are methods of `generator`."""
    modules = filter(None, map(sys.modules.get, ("random", "numpy.random")))
    return next((module for module in modules if _get_global_generator(module) is generator), None)


def _recover_seed_words(generator: random.Random) -> list[int]:
    """Invert the Mersenne Twister's `init_by_array`, which repeats a seed to fill the state.

    The result is empty if no word repeats: the operating system seeded `generator`, or it is used.
    """
    import numpy as np

    def mix_words(words: Any, factor: int) -> Any:
        return np.roll(words ^ words >> 30, 1) * np.uint32(factor)

    state = np.array(generator.getstate()[1][:-1], np.uint32)
    state = (state + np.arange(len(state), dtype=np.uint32)) ^ mix_words(state, 1566083941)
    initial_state: Any = np.random.RandomState(19650218).get_state()
    # The first words are mixed twice.
    words = (state - (initial_state[1] ^ mix_words(state, 1664525)))[4:].tolist()
    return list(words) if 2 * len(set(words)) <= len(words) else []
