"""The placeholder for a source column that a table has not stored for replay."""

from typing import NoReturn


class OmittedValue:
    """A stage may pass it on or drop it. Any use fails the input, which is then not compared."""

    def _refuse_use(self, *_: object) -> NoReturn:
        raise LookupError("the table does not store this source column of a replayed input")

    __bool__ = __eq__ = __format__ = __hash__ = __repr__ = _refuse_use
