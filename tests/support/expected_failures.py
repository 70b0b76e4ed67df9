"""Parameters of tests that show an open bug."""

import pytest


def build_xfail_param(*values, reason, raises=AssertionError):
    return pytest.param(*values, marks=pytest.mark.xfail(reason=reason, raises=raises, strict=True))
