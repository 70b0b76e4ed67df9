import traceback

import pytest

from headrace.executor.failures.tracebacks import format_traceback


class StageError(Exception):
    pass


def raise_chain(value):
    try:
        try:
            {}[value]
        except KeyError:
            int(value)
    except ValueError as error:
        raise StageError(value) from error


@pytest.mark.parametrize("value", ["first", "second", ""])
def test_traceback_equals_that_of_python(value):
    with pytest.raises(StageError) as raised:
        raise_chain(value)

    assert format_traceback(raised.value) == "".join(traceback.format_exception(raised.value))


def test_traceback_shows_the_members_of_a_group():
    text = format_traceback(ExceptionGroup("two calls failed", [KeyError("a"), ValueError("b")]))

    assert text.splitlines()[1:] == ["  | KeyError: 'a'", "  | ValueError: b"]
