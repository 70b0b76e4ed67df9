"""The module path in the pickles of jobs that release 187154c or earlier has saved."""

from headrace.protocol.messages.source import ResultSnapshot, ResultSource

__all__ = ["ResultSnapshot", "ResultSource"]
