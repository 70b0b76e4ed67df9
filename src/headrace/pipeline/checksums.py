"""The stage that compares fetched objects with the checksums in their rows."""

import hashlib
import re
from dataclasses import dataclass

from headrace.errors import ConfigurationError, StorageError
from headrace.pipeline.functions import Row

# Without a prefix, the length shows the algorithm.
_CHECKSUM_PATTERN = re.compile(
    r"(?:sha256:)?(?P<sha256>[0-9a-f]{64})|(?:md5:)?(?P<md5>[0-9a-f]{32})"
)
_MAX_QUOTED_LENGTH = 100


class ChecksumError(StorageError):
    """An object does not have the checksum in its row, or that checksum is malformed."""

    is_input_fault = True


@dataclass(frozen=True)
class ChecksumVerifier:
    """A `map` stage that returns its row if "data" has the checksum in `checksum_column`."""

    checksum_column: str

    def __post_init__(self) -> None:
        column: object = self.checksum_column
        if not (isinstance(column, str) and column):
            raise ConfigurationError(
                f"checksum_column must be the name of a column, not {column!r}"
            )

    def __call__(self, row: Row) -> Row:
        algorithm, expected_digest = self._parse_checksum(row)
        # The checksum detects damage, so a system in FIPS mode may compute MD5 too.
        digest = hashlib.new(algorithm, usedforsecurity=False)
        if hasattr(data := row["data"], "read"):
            hashlib.file_digest(data, lambda: digest)
            data.seek(0)
        else:
            digest.update(data)
        if digest.hexdigest() != expected_digest:
            raise ChecksumError(
                f"the object has the checksum {algorithm}:{digest.hexdigest()}, but the column "
                f"{self.checksum_column!r} has {algorithm}:{expected_digest}"
            )
        return row

    def _parse_checksum(self, row: Row) -> tuple[str, str]:
        if self.checksum_column not in row:
            # A JSON object omits a null. If every row fails so, the failure policy stops the job.
            raise LookupError(
                f"fetch needs the column checksum_column={self.checksum_column!r}; the row has "
                f"{[name for name in row if name != 'data']}"
            )
        value = row[self.checksum_column]
        match = isinstance(value, str) and _CHECKSUM_PATTERN.fullmatch(value.strip().lower())
        if not (match and match.lastgroup):
            raise ChecksumError(
                f'the column {self.checksum_column!r} must have "sha256:" and 64 hexadecimal '
                f'digits, or "md5:" and 32, not {repr(value)[:_MAX_QUOTED_LENGTH]}'
            )
        return match.lastgroup, match[match.lastgroup]
