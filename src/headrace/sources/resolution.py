"""Resolution of a column of paths against the directory of their manifest."""

import re
from functools import cache

import pyarrow as pa
import pyarrow.compute as pc

from headrace.sources.versions import is_http, is_local
from headrace.storage.uri import join_uri

_ABSOLUTE_PREFIX = r"/|[A-Za-z][A-Za-z0-9+.-]*://"
_ABSOLUTE_OR_BLANK = rf"^({_ABSOLUTE_PREFIX}|\s*$)"
# Paths for which `join_uri` may be more than a concatenation.
_IRREGULAR_PATH = r"(^|/)\.{0,2}(/|$)"
_IRREGULAR_URL_PATH = _IRREGULAR_PATH + r"|[^\w./-]"


def resolve_uris(uris: pa.Array, base_uri: str) -> pa.Array:
    """Join each relative path in `uris` to `base_uri`, and keep all other values as written."""
    if len(uris) and _has_absolute_prefix(uris):
        return uris
    is_relative = pc.invert(pc.match_substring_regex(uris, _ABSOLUTE_OR_BLANK))
    if not is_relative.true_count:
        return uris
    joined_uris = pc.binary_join_element_wise(base_uri.rstrip("/"), uris, "/")
    pattern = _IRREGULAR_URL_PATH if is_http(base_uri) else _IRREGULAR_PATH
    is_irregular = pc.and_(is_relative, pc.match_substring_regex(uris, pattern))
    replacements = _join_paths(base_uri, uris.filter(is_irregular).to_pylist())
    return pc.replace_with_mask(
        pc.if_else(is_relative, joined_uris, uris),
        is_irregular,
        pa.array(replacements, pa.string()),
    )


def _join_paths(base_uri: str, paths: list[str]) -> list[str]:
    """Resolve each local directory once, because ".." in it takes system calls."""

    @cache
    def join_directory(directory: str) -> str:
        return join_uri(base_uri, f"{directory}/name").removesuffix("name")

    def join_path(path: str) -> str:
        directory, _, name = path.rpartition("/")
        if directory and name.strip(".") and is_local(base_uri):
            return join_directory(directory) + name
        return join_uri(base_uri, path)

    return list(map(join_path, paths))


def _has_absolute_prefix(uris: pa.Array) -> bool:
    """Return whether all `uris` have the root or scheme of the first, faster than a regex could."""
    prefix = re.match(_ABSOLUTE_PREFIX, uris[0].as_py())
    return prefix is not None and not pc.starts_with(uris, prefix[0]).false_count
