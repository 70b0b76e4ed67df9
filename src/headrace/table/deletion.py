"""The module path in the pickles of jobs that release 187154c or earlier has saved."""

from headrace.table.commit.deletion import delete_inputs

__all__ = ["delete_inputs"]
