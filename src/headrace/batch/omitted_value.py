"""The placeholder for a source column that a table has not stored for replay."""

import inspect
import traceback
from typing import NoReturn

# Modules that inspect a value's class to pass it on, and those that do so for their caller.
_ENGINE_MODULES, _PROXY_MODULES = ("headrace", "cloudpickle", "copy", "copyreg"), ("abc", "typing")


class OmittedValue:
    """A stage may pass it on or drop it. Any use fails the input, which is then not compared."""

    def _refuse_use(self, *_: object) -> NoReturn:
        raise LookupError("the table does not store this source column of a replayed input")

    __bool__ = __eq__ = __format__ = __hash__ = __repr__ = _refuse_use

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """A stage that selects columns with `isinstance` would otherwise skip this one."""
        frames = traceback.walk_stack(inspect.currentframe())
        names = (str(frame.f_globals.get("__name__")) for frame, _ in frames)
        caller = next((name for name in names if name not in (__name__, *_PROXY_MODULES)), "")
        return type(self) if caller.partition(".")[0] in _ENGINE_MODULES else self._refuse_use()
