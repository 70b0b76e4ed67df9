"""The table properties that say how long unused files and the log are kept."""

import math
import re
from collections.abc import Mapping

from headrace.errors import TableError

FILE_RETENTION_PROPERTY = "delta.deletedFileRetentionDuration"
LOG_RETENTION_PROPERTY = "delta.logRetentionDuration"
# It applies without `LOG_RETENTION_PROPERTY`, which Spark refuses below the retention of files.
DEFAULT_LOG_RETENTION_PROPERTY = "headrace.defaultLogRetentionDuration"

_DEFAULT_RETENTIONS = {
    FILE_RETENTION_PROPERTY: "interval 1 week",
    LOG_RETENTION_PROPERTY: "interval 30 days",
}
_UNIT_DURATIONS_S = {
    "nanosecond": 1e-9,
    "microsecond": 1e-6,
    "millisecond": 1e-3,
    "second": 1,
    "minute": 60,
    "hour": 3600,
    "day": 86_400,
    "week": 604_800,
}
_INTERVAL_TERM = rf"\s*(\d+)\s+({'|'.join(_UNIT_DURATIONS_S)})s?"


def read_retention_ms(configuration: Mapping[str, str], name: str, display_uri: str) -> int:
    text = _DEFAULT_RETENTIONS[name]
    if name == LOG_RETENTION_PROPERTY:
        text = configuration.get(DEFAULT_LOG_RETENTION_PROPERTY, text)
    text = configuration.get(name, text)
    interval = text.lower().strip().removeprefix("interval")
    if not re.fullmatch(f"(?:{_INTERVAL_TERM})+", interval):
        raise TableError(
            f"{display_uri} has {name}={text!r}; expected a value such as "
            "'interval 30 days'. Correct it, or pass --retention-hours."
        )
    terms = re.findall(_INTERVAL_TERM, interval)
    return math.ceil(sum(int(count) * _UNIT_DURATIONS_S[unit] for count, unit in terms) * 1000)
