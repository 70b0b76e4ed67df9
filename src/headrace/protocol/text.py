"""Keeps a stage's output and an input's id from acting as commands to a terminal."""

_CONTROL_ESCAPES = {
    code: f"\\x{code:02x}" for code in (*range(0x20), *range(0x7F, 0xA0)) if chr(code) not in "\n\t"
}


def escape_control_characters(text: str) -> str:
    """Escape the characters of `text` that a terminal would interpret as commands."""
    return text.translate(_CONTROL_ESCAPES)
