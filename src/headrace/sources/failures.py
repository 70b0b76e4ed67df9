"""Translation of library errors into `ManifestError`."""

import zlib
from collections.abc import Iterator
from contextlib import contextmanager

from headrace.errors import ConfigurationError, ManifestError, StorageError, TableError
from headrace.storage.uri import redact_text

# The exceptions of pyarrow, msgspec, gzip and codecs derive from these.
_READ_ERRORS = (
    ConfigurationError,
    EOFError,
    NotImplementedError,
    OSError,
    OverflowError,
    StorageError,
    TableError,
    ValueError,
    zlib.error,
)


class MissingSourceError(ValueError):
    """A pattern matches no file, or a directory has no table."""


@contextmanager
def translate_errors(uri: str) -> Iterator[None]:
    """Raise any failure to read or parse `uri` as a `ManifestError` that names it."""
    try:
        yield
    except _READ_ERRORS as error:
        # The original exception is not chained, because its message may hold a signed URL.
        prefix = f"cannot read {redact_text(uri)}: "
        failure = ManifestError(prefix + redact_text(str(error)).removeprefix(prefix))
        failure.may_be_outage = _may_be_outage(error)
        raise failure from None


def _may_be_outage(error: Exception) -> bool:
    if isinstance(error, StorageError):
        return not error.is_exhausted
    # The `OSError` of pyarrow or gzip for corrupt content has no `errno`.
    return isinstance(error, MissingSourceError) or (
        isinstance(error, OSError) and error.errno is not None
    )
