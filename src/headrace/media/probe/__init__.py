"""The stage that describes a video, audio or image file by its headers."""

from dataclasses import dataclass

from headrace.media.rows import Row, extract_file, require_library
from headrace.media.validation.damage import DamageLog


@dataclass(eq=False)
class MediaProber:
    """A `map` stage that adds the columns of `MediaProperties`, and keeps "data".

    A file that is unreadable or shorter than it declares raises `MediaError`. With
    `tolerate_damage`, the latter gets what it declares, and "is_damaged" is added.
    """

    tolerate_damage: bool = False

    def __post_init__(self) -> None:
        for module_name in ("av", "PIL", "pillow_heif", "simplejpeg", "tifffile"):
            require_library(module_name)

    def __call__(self, row: Row) -> Row:
        from headrace.media.probe.properties import read_properties

        damage = DamageLog(self.tolerate_damage)
        properties = read_properties(extract_file(row)[0], damage)
        return next(damage.mark_rows([{**row, **properties._asdict()}]))


def remove_data(row: Row) -> Row:
    return {name: value for name, value in row.items() if name != "data"}
