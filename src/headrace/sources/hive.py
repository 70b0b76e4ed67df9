"""Hive partition columns, whose values are in directory names such as "language=en"."""

import re
from collections import defaultdict
from itertools import dropwhile, zip_longest
from urllib.parse import unquote

from headrace.sources.versions import remove_query

Partition = dict[str, str | int | None]

_NULL_VALUE = "__HIVE_DEFAULT_PARTITION__"
_PARTITION_DIRECTORY = re.compile(r"([^=]+)=(.*)")
# An integer that fits in 64 bits and converts back to the same text, which "007" does not.
_INTEGER = re.compile(r"0|-?[1-9][0-9]{0,17}")
_BOOLEANS = {"false": False, "true": True}


def parse_partitions(patterns_by_uri: dict[str, str]) -> dict[str, Partition]:
    """Return the partition of each file, given the pattern that it matches.

    A column holds integers or booleans if all of its values are of that type, and otherwise text.
    """
    texts = {uri: _parse_directories(uri, pattern) for uri, pattern in patterns_by_uri.items()}
    types: dict[str, set[type]] = defaultdict(set)
    for partition in texts.values():
        for name, text in partition.items():
            if text != _NULL_VALUE:
                types[name].add(type(_parse_value(text)))

    def convert_value(name: str, text: str) -> str | int | None:
        if text == _NULL_VALUE:
            return None
        return _parse_value(text) if len(types[name]) == 1 else text

    return {
        uri: {name: convert_value(name, text) for name, text in partition.items()}
        for uri, partition in texts.items()
    }


def _parse_value(text: str) -> str | int:
    return int(text) if _INTEGER.fullmatch(text) else _BOOLEANS.get(text.lower(), text)


def _parse_directories(uri: str, pattern: str) -> dict[str, str]:
    """Parse the directories of `uri` after those with which `pattern` starts literally.

    Those only locate the manifest. If "week=2" in the path of a weekly manifest were a column,
    every input would have a new version each week.
    """
    pairs = zip_longest(remove_query(uri).split("/")[:-1], pattern.split("/"), fillvalue="")
    expanded_pairs = dropwhile(lambda pair: pair[0] == pair[1], pairs)
    matches = (_PARTITION_DIRECTORY.fullmatch(directory) for directory, _ in expanded_pairs)
    return {unquote(match[1]): unquote(match[2]) for match in matches if match}
