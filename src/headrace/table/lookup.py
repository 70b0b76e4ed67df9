"""The module path in the pickles of jobs that release 187154c or earlier has saved."""

from headrace.table.reading.lookup import read_outputs

__all__ = ["read_outputs"]
