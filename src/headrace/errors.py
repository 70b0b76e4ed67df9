"""The exceptions that Headrace raises."""


class HeadraceError(Exception):
    """The base class. The message is complete without a traceback."""


class ConfigurationError(HeadraceError):
    """A pipeline, an option or the environment is invalid."""


class ManifestError(HeadraceError):
    """The manifest is missing, unreadable, ambiguous or inconsistent."""

    # A file is missing or forbidden, which a lost mount or expired credentials also cause.
    may_be_outage = False


class StageOutputError(HeadraceError):
    """A row has a value or a column that the next stage or the table cannot accept."""


class StageContractError(StageOutputError):
    """A stage has broken the contract of its kind. No input is at fault, so the job fails."""


class TableError(HeadraceError):
    """The output table cannot accept this job's output."""


class FencedError(TableError):
    """A newer job has taken over the output table."""


class StorageError(HeadraceError):
    """An operation on a store failed."""

    # The operation has been repeated up to its time limit.
    is_exhausted = False


class ProtocolError(HeadraceError):
    """A peer sent bytes that are not a valid message or batch."""


class AuthenticationError(HeadraceError):
    """A peer did not prove that it has the cluster token."""


class CoordinatorUnreachableError(HeadraceError):
    """The coordinator did not answer within the timeout."""


class JobFailedError(HeadraceError):
    """The job stopped before every input had an outcome. Submitting it again resumes it."""


class MediaError(HeadraceError):
    """A video, image or audio file is truncated, corrupt or in an unsupported format."""
