"""Decides whether an input names a file, as it does its sidecar but not a model."""

import io
import pickle
import re
import zlib
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from itertools import islice, product
from typing import Any, Generic, TypeVar

T = TypeVar("T")

_MAX_PATH_LENGTH, _MAX_VALUE_COUNT, _MAX_FILE_COUNT = 4096, 256, 4096
_LEADING_ZEROS_PATTERN = re.compile(r"(?<![0-9])0+(?=[0-9])")
_WORD_PATTERN = re.compile(r"[^\W_]+")

# A column, the index of a path component in its value, and that component or its stem.
Name = tuple[str, int, str]


@dataclass(frozen=True)
class RunningInput:
    attempt_id: int
    position: int
    input_id: str
    # Empty unless this worker holds its lease.
    uri: str
    # The pickled source row, if this worker has it.
    row: bytes
    is_canary: bool

    @cached_property
    def checksum(self) -> int:
        return zlib.crc32(self.input_id.encode(errors="replace"))

    @cached_property
    def names_by_token(self) -> dict[str, set[Name]]:
        names = defaultdict[str, set[Name]](set)
        for column, text in [("input_id", self.input_id), *_list_values(self.row)]:
            for index, component in enumerate(reversed(_normalize_text(text).split("/"))):
                for token in filter(None, _list_stems(component)):
                    names[token].add((column, index, token))
        return names

    def select_names(self, tokens: frozenset[str]) -> frozenset[Name]:
        names = self.names_by_token
        return frozenset().union(*(names[token] for token in tokens.intersection(names)))


def find_naming_inputs(
    path: str, inputs: list[RunningInput], other_inputs: Iterable[RunningInput] = ()
) -> list[tuple[RunningInput, frozenset[Name]]]:
    """Return those of `inputs` that name `path`, each with the names that it has in common with it.

    Names that another of `inputs` or `other_inputs` has too, such as a directory, do not suffice.
    """
    tokens = _list_tokens(path)
    names = {item.input_id: item.select_names(tokens) for item in (*other_inputs, *inputs)}
    counts = Counter(filter(None, names.values()))
    unique_names = {
        key for key, count in counts.items() if count == 1 and not any(map(key.__lt__, counts))
    }
    return [(item, names[item.input_id]) for item in inputs if names[item.input_id] in unique_names]


class NamedFiles(Generic[T]):
    """The recent files that one input has named, indexed to find a second input that does."""

    def __init__(self) -> None:
        self._files: OrderedDict[frozenset[Name], tuple[str, dict[str, T]]] = OrderedDict()
        self._position_sets: set[frozenset[tuple[str, int]]] = set()

    def __bool__(self) -> bool:
        return bool(self._files)

    def add_file(self, names: frozenset[Name], input_id: str, path: str, file: T) -> None:
        # The longest token of a component implies its stems.
        tokens = {name[:2]: name for name in sorted(names, key=lambda name: len(name[2]))}
        files = self._files.setdefault(frozenset(tokens.values()), (input_id, {}))[1]
        if len(files) < _MAX_VALUE_COUNT:
            files[path] = file
        if len(self._position_sets) < _MAX_VALUE_COUNT:
            self._position_sets.add(frozenset(tokens))
        if len(self._files) > _MAX_FILE_COUNT:
            self._files.popitem(last=False)

    def take_files(self, item: RunningInput) -> list[T]:
        """Remove and return the files of other inputs whose names `item` has too."""
        names_by_position = defaultdict[tuple[str, int], list[Name]](list)
        for name in set[Name]().union(*item.names_by_token.values()):
            names_by_position[name[:2]].append(name)
        files: list[T] = []
        for positions in self._position_sets:
            choices = product(*(names_by_position[position] for position in positions))
            for key in map(frozenset, islice(choices, _MAX_VALUE_COUNT)):
                if key in self._files and self._files[key][0] != item.input_id:
                    files += self._files.pop(key)[1].values()
        return files


def _normalize_text(text: str) -> str:
    return _LEADING_ZEROS_PATTERN.sub("", text)


def _list_stems(component: str) -> set[str]:
    return {component, component.partition(".")[0], component.rpartition(".")[0]}


def _list_tokens(path: str) -> frozenset[str]:
    """Return the directories of `path`, and each run of consecutive words in its file name."""
    *directories, name = _normalize_text(path).split("/")
    spans = [match.span() for match in _WORD_PATTERN.finditer(name)]
    runs = (name[start:end] for start, _ in spans for _, end in spans if start < end)
    return frozenset(runs).union(*map(_list_stems, (*directories, name)))


class _Placeholder:
    """Replaces each class in a row, so that the supervisor imports and runs nothing of the job."""

    arguments: tuple[object, ...] = ()

    def __init__(self, *arguments: object) -> None:
        self.arguments = arguments

    def __setstate__(self, state: object) -> None:
        self.arguments += (state,)

    def __setitem__(self, key: object, value: object) -> None:
        self.arguments += (value,)

    def extend(self, values: Iterable[object]) -> None:
        self.arguments += tuple(values)


class _RowUnpickler(pickle.Unpickler):
    def find_class(self, module_name: str, name: str) -> Any:
        return _Placeholder


def _list_values(row: bytes) -> list[tuple[str, str]]:
    """Return the column and text of the first strings and integers of a pickled row."""
    with suppress(Exception):  # An object may need more than `_Placeholder` offers.
        return [
            (column, text)
            for column, value in _RowUnpickler(io.BytesIO(row)).load().items()
            for text in _iterate_texts(value)
        ]
    return []


def _iterate_texts(value: object) -> Iterator[str]:
    values = [value]
    for value in islice(values, _MAX_VALUE_COUNT):
        if isinstance(value, _Placeholder):
            values += value.arguments
        elif isinstance(value, dict | list | tuple):
            values += islice(value.values() if isinstance(value, dict) else value, _MAX_VALUE_COUNT)
        elif type(value) is int or (type(value) is str and len(value) <= _MAX_PATH_LENGTH):
            yield str(value)
