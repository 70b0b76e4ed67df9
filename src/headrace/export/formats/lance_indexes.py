"""Removes deleted rows from Lance's indexes, which otherwise only omit them from results."""

import logging
from collections.abc import Iterable
from typing import Any

import lance
from lance.query import DocumentGranularity

from headrace.errors import TableError
from headrace.storage.uri import redact_text

logger = logging.getLogger(__name__)


def is_lance_error(error: BaseException) -> bool:
    """A panic in Rust, as when a file has been erased meanwhile, has no importable class."""
    is_panic = type(error).__name__ == "PanicException"
    return is_panic or isinstance(error, OSError | ValueError | RuntimeError)


def list_unused_index_files(versions: list[lance.LanceDataset], paths: Iterable[str]) -> list[str]:
    """Return the `paths` of indexes that none of `versions` has. Lance keeps uncommitted ones."""
    indexes = (index for version in versions for index in version.describe_indices())
    directories = tuple(f"_indices/{item.uuid}/" for index in indexes for item in index.segments)
    return [
        path for path in paths if path.startswith("_indices/") and not path.startswith(directories)
    ]


def list_stale_indexes(dataset: lance.LanceDataset) -> list[str]:
    """Return the names of the indexes that have rows of a removed fragment."""
    fragment_ids = {fragment.fragment_id for fragment in dataset.get_fragments()}
    return [
        index.name
        for index in dataset.describe_indices()
        if not all(fragment_ids.issuperset(segment.fragment_ids) for segment in index.segments)
    ]


def rebuild_index(dataset: lance.LanceDataset, name: str) -> None:
    """Build the index `name` from the remaining rows, or drop it if there are none."""
    logger.warning("building the Lance index %r again, without the deleted inputs", name)
    try:
        _replace_index(dataset, name)
        dataset.checkout_latest()  # type: ignore[no-untyped-call]
        reason = "Lance has kept them" if name in list_stale_indexes(dataset) else ""
    except BaseException as error:
        if not (is_lance_error(error) or isinstance(error, TypeError)):
            raise
        reason = redact_text(str(error))
    if reason:
        raise TableError(
            f"cannot remove the deleted inputs from the Lance index {name!r}: {reason}. Drop the "
            "index, export again, and then create it again."
        )


def _replace_index(dataset: lance.LanceDataset, name: str) -> None:
    [index] = (item for item in dataset.describe_indices() if item.name == name)
    if not dataset.get_fragments():
        dataset.drop_index(name)
    elif index.index_type.startswith("IVF"):
        # Without `retrain`, the index can keep the removed fragments.
        dataset.optimize.optimize_indices(index_names=[name], retrain=True)
    else:
        index_type: Any = index.index_type.replace("LabelList", "Label_List").upper()
        options = {key: value for key, value in index.details.items() if value is not None}
        if index_type == "INVERTED":  # `details` omits stop words, and None is no default here.
            parameters = dataset.stats.index_stats(name)["indices"][0]["params"]
            options |= {key: parameters[key] for key in ("max_token_length", "custom_stop_words")}
        if granularity := options.get("document_granularity"):
            options["document_granularity"] = DocumentGranularity(granularity)
        dataset.create_scalar_index(index.field_names[0], index_type, name, replace=True, **options)
