"""Splits an error message into its cause and the values that differ from input to input."""

import re

from headrace.storage.uri import redact_text, redact_uri
from headrace.table.commit.error_table import ErrorRow

# Stands for the input's own id or URI.
_INPUT_MARKER = "\0"
_VALUE_PATTERN = re.compile(
    r"""
    (?P<label>(?i:(?:request|req|trace|correlation|host|amz)[ _-]?id(?:-2)?)[\s:=>"'|\[]+|/tmp)
    [\w+/=-]+(?:[:.][\w-]+)*
    | \0
    | \breq_\w{8,}
    # A token such as a UUID or a digest. Shorter words with a digit are names, such as "float32".
    | (?<![\w-])(?=[\w-]*\d)[\w-]{8,}
    | \b[0-9a-fA-F]{6,}\b
    | (?<!HTTP\ )\b(?:0x[0-9a-fA-F]+|\d+(?:[.x]\d+)*)
    """,
    re.VERBOSE,
)
_MARKER_IN_WORD_PATTERN = re.compile(r"(?<=[\w-])\0|\0(?=[\w-])")
_NUMBER_PATTERN = re.compile(r"[\d.]+")


def split_message(row: ErrorRow) -> list[str]:
    """Return the parts of the entry's message. Those at even indexes are its cause."""
    message, input_id = row["message"], row["input_id"]
    texts = {row["uri"], input_id, redact_text(input_id), redact_uri(input_id)}
    for text in sorted(texts, key=len, reverse=True):
        # A number is a value in any case, and may equal a part of another number.
        if text and not _NUMBER_PATTERN.fullmatch(text):
            marked = message.replace(text, _INPUT_MARKER)
            message = text.join(_MARKER_IN_WORD_PATTERN.split(marked))
    parts, end = [], 0
    for match in _VALUE_PATTERN.finditer(message):
        start = match.end("label") if match["label"] else match.start()
        parts += [message[end:start], message[start : match.end()]]
        end = match.end()
    return [*parts, message[end:]]


def merge_parts(first_parts: list[str], second_parts: list[str]) -> list[str]:
    """Return the parts of two messages with one cause, with "*" for each value that differs."""
    pairs = zip(first_parts, second_parts, strict=True)
    return [first if first == second != _INPUT_MARKER else "*" for first, second in pairs]
