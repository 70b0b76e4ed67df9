"""The form in which a table reads the manifest of a job."""

from collections.abc import Callable, Iterable

import pyarrow as pa

from headrace.digests import Digests

# The position of the first row, and the id and version of each row.
ManifestBatch = tuple[int, pa.Array, Digests]
ManifestReader = Callable[[], Iterable[ManifestBatch]]
