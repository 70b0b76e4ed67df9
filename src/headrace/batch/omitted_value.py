"""The placeholder for a source column that a table has not stored for replay."""

import datetime
import inspect
import traceback
from typing import NoReturn

# Modules that inspect a value's class to pass it on, and those that do so for their caller.
_ENGINE_MODULES, _PROXY_MODULES = ("headrace", "cloudpickle", "copy", "copyreg"), ("abc", "typing")
_SOURCE_TYPES = (str, bytes, int, float, list, dict, datetime.datetime, datetime.timedelta)
_MESSAGE = "the table does not store this source column of a replayed input"
_used_positions: set[int] = set()


def check_omitted_values(position: int) -> None:
    """Raise `LookupError` if a stage has used an omitted value of the input, and caught that."""
    if position in _used_positions:
        raise LookupError(_MESSAGE)


class OmittedValue:
    """A stage may pass it on or drop it. Any use fails the input, which is then not compared."""

    def __init__(self, type_name: str = "") -> None:
        self.type_name = type_name
        # The position of its input, which follows those of the manifest.
        self.position = -1

    def _refuse_use(self, *_: object) -> NoReturn:
        _used_positions.add(self.position)
        raise LookupError(_MESSAGE)

    __bool__ = __eq__ = __format__ = __hash__ = __repr__ = _refuse_use
    # These would raise TypeError by default, which a stage may catch to return a default value.
    __float__ = __index__ = __int__ = __round__ = __abs__ = __neg__ = _refuse_use
    __contains__ = __getitem__ = __iter__ = __len__ = _refuse_use
    __lt__ = __le__ = __gt__ = __ge__ = _refuse_use
    __add__ = __sub__ = __mul__ = __truediv__ = __floordiv__ = __mod__ = __pow__ = _refuse_use
    __radd__ = __rsub__ = __rmul__ = __rtruediv__ = __rfloordiv__ = _refuse_use
    __rmod__ = __rpow__ = _refuse_use

    def __getattr__(self, name: str) -> NoReturn:
        if not name.startswith("_") and any(hasattr(cls, name) for cls in _SOURCE_TYPES):
            self._refuse_use()
        raise AttributeError(name)

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """A stage that selects columns with `isinstance` would otherwise skip this one."""
        frames = traceback.walk_stack(inspect.currentframe())
        names = (str(frame.f_globals.get("__name__")) for frame, _ in frames)
        caller = next((name for name in names if name not in (__name__, *_PROXY_MODULES)), "")
        return type(self) if caller.partition(".")[0] in _ENGINE_MODULES else self._refuse_use()
