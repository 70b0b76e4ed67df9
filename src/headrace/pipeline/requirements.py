"""The `requirements` of a job, as the text of one requirements file."""

import datetime
import json
import os
import re
from collections.abc import Iterable
from pathlib import Path

from headrace.errors import ConfigurationError
from headrace.protocol.messages.job import Requirements

RequirementsOption = str | os.PathLike[str] | Iterable[str | os.PathLike[str]] | None

_INCLUSION_PATTERN = re.compile(r"\s*(?:-r\s*|--requirement[=\s]\s*)(?!\w+://)(\S+)")
# A line that is a path, or that has one after an option or after "NAME @".
_PATH_PATTERN = re.compile(
    r"(\s*(?:-[cef]\s*|--(?:constraint|editable|find-links)[=\s]\s*|[^@\s]+\s*@\s*)?)"
    r"([^\s\[;@]+)(.*)"
)


def read_requirements(option: RequirementsOption) -> Requirements | None:
    """Take a file's path or a list of its lines. Relative paths in them become absolute."""
    if option is None:
        return None
    if isinstance(option, str | os.PathLike):
        lines = _read_file(Path(option), ())
    else:
        items = list(option) if isinstance(option, Iterable) else [option]
        if isinstance(option, dict) or not all(isinstance(i, str | os.PathLike) for i in items):
            raise ConfigurationError(
                "requirements must be a file's path, or a list such as ['timm==1.0.20'], "
                f"not {option!r}"
            )
        lines = _expand_lines([os.fspath(item) for item in items], Path(), ())
    if not any(line.strip() and not line.lstrip().startswith("#") for line in lines):
        return None
    time = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    return Requirements("\n".join(lines), time)


def _read_file(path: Path, parents: tuple[Path, ...]) -> list[str]:
    if path.resolve() in parents:
        raise ConfigurationError(f"the requirements file {path} includes itself")
    try:
        data = path.read_bytes()
        text = data.decode(json.detect_encoding(data))  # PowerShell writes UTF-16.
    except (OSError, UnicodeDecodeError) as error:
        raise ConfigurationError(
            f"cannot read the requirements file {path}: {error}. Pass packages as a list, such as "
            "['timm==1.0.20']"
        ) from None
    return _expand_lines(text.splitlines(), path.parent, (*parents, path.resolve()))


def _expand_lines(lines: Iterable[str], directory: Path, parents: tuple[Path, ...]) -> list[str]:
    expanded_lines = []
    for line in lines:
        if match := _INCLUSION_PATTERN.match(line):
            expanded_lines += _read_file(directory / match[1], parents)
        else:
            expanded_lines.append(_resolve_path(line, directory))
    return expanded_lines


def _resolve_path(line: str, directory: Path) -> str:
    if not (match := _PATH_PATTERN.fullmatch(line)):
        return line
    prefix, name, suffix = match.groups()
    # A bare name is a package, even if a directory has it too.
    if prefix.strip() or "/" in name or name.startswith(".") or name.endswith((".whl", ".tar.gz")):
        for path in (directory / name, Path(name)):
            if os.path.exists(path):
                absolute_path = Path(os.path.abspath(path))
                is_option = prefix.lstrip().startswith("-c") or "--constraint" in prefix
                return f"{prefix}{absolute_path if is_option else absolute_path.as_uri()}{suffix}"
    return line
