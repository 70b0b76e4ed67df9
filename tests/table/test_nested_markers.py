"""Markers at any depth of an attempt's segments, which arrive in any order."""

import tempfile
from pathlib import Path

from hypothesis import given
from hypothesis import strategies as st

from headrace.batch.sequence import extend_path
from headrace.table.writing.chunks import ParsedChunk, split_records
from headrace.table.writing.reassembly import Assembly

TREES = st.recursive(st.none(), lambda tree: st.lists(tree, min_size=2, max_size=4), max_leaves=20)


def list_leaf_paths(tree, path=()):
    if tree is None:
        return [path]
    paths = [extend_path(path, index, index == len(tree) - 1) for index in range(len(tree))]
    return [leaf for pair in zip(tree, paths, strict=True) for leaf in list_leaf_paths(*pair)]


def read_values(chunks):
    parsed = map(ParsedChunk, chunks)
    return [value for p in parsed for value in p.build_arrays(p.schema)["value"].to_pylist()]


@given(st.lists(TREES, min_size=2, max_size=4), st.randoms())
def test_siblings_are_whole_exactly_when_all_their_rows_can_be_read(tree, random):
    paths = list_leaf_paths(tree)
    with tempfile.TemporaryDirectory() as directory:
        assembly, added_indexes = Assembly(Path(directory), 1 << 20), set()
        for index in random.sample(range(len(paths)), len(paths)):
            assembly.add_segment(paths[index], split_records([{"value": index}], "id", 1 << 20))
            added_indexes.add(index)
            if random.random() < 0.3:
                assembly.spill_rows()
            marker_path = paths[random.choice(sorted(added_indexes))]
            first_index = random.randint(0, marker_path[-1] // 2)
            start_path = extend_path(marker_path[:-1], first_index, False)
            stop_path = extend_path(marker_path[:-1], marker_path[-1] // 2, False)
            expected = [i for i, path in enumerate(paths) if start_path <= path < stop_path]

            is_whole = assembly.has_whole_siblings(marker_path, first_index)

            assert is_whole == added_indexes.issuperset(expected)
            if is_whole:
                assert read_values(assembly.read_chunks(start_path, marker_path)) == expected
