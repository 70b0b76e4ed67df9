"""What a decoder does about the damage that it finds in a file."""

from collections.abc import Iterable, Iterator

from headrace.errors import MediaError
from headrace.media.rows import Row


class DamageLog:
    """Raises `MediaError` for the damage in one file or, if it is tolerated, records it."""

    def __init__(self, is_tolerated: bool) -> None:
        self.is_tolerated = is_tolerated
        self.is_damaged = False

    def report_damage(self, cause: str) -> None:
        """Report that the file holds less than it declares, or data that cannot be decoded."""
        if not self.is_tolerated:
            raise MediaError(f"{cause}. Pass tolerate_damage=True to keep what can be decoded.")
        self.is_damaged = True

    def mark_rows(self, rows: Iterable[Row]) -> Iterator[Row]:
        """If damage is tolerated, add "is_damaged", which is true from the first damage on.

        Each row is held until the next one exists, so the last row shows any damage after it.
        """
        if not self.is_tolerated:
            yield from rows
            return
        held_row = None
        for row in rows:
            if held_row:
                yield held_row
            held_row = {**row, "is_damaged": self.is_damaged}
        if held_row:
            yield {**held_row, "is_damaged": self.is_damaged}
