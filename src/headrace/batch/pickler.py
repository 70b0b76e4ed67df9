"""The pickler of rows and stages that hold code of the user's script."""

import io
import os
from typing import Any

import cloudpickle

from headrace.batch.class_state import find_or_build_class, set_class_state


class ValuePickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Refers to the environment by name, and leaves the attributes of a loaded class unchanged."""

    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.classes: list[type] = []

    def reducer_override(self, value: object) -> Any:
        if isinstance(value, type):
            self.classes.append(value)
        if value is os.environ or value is os.environb:  # A copy would hold every secret.
            return getattr, (os, "environ" if value is os.environ else "environb")
        reduction = super().reducer_override(value)
        if isinstance(value, type) and type(reduction) is tuple and len(reduction) == 6:
            build, arguments, state, _, _, set_state = reduction
            return (
                find_or_build_class,
                (build, arguments),
                (set_state, state),
                None,
                None,
                set_class_state,
            )
        return reduction


class _RowPickler(ValuePickler):
    def reducer_override(self, value: object) -> Any:
        from headrace.batch.foreign import reduce_tensor_view

        reduction = reduce_tensor_view(value)
        return super().reducer_override(value) if reduction is NotImplemented else reduction


def pickle_value(value: object, classes: set[type] | None = None) -> bytes:
    """Return the pickle of `value`, and add the classes in it to `classes`."""
    with io.BytesIO() as file:
        (pickler := _RowPickler(file)).dump(value)
        if classes is not None:
            classes.update(pickler.classes)
        return file.getvalue()
