from hypothesis import given
from hypothesis import strategies as st

from headrace.batch.sequence import SegmentTracker, extend_path

# None is a segment, and a list holds the children of a segment that was cut.
TREES = st.recursive(st.none(), lambda trees: st.lists(trees, min_size=1), max_leaves=20)


def list_leaf_paths(tree, path=()):
    if tree is None:
        return [path]
    return [
        leaf
        for index, child in enumerate(tree)
        for leaf in list_leaf_paths(child, extend_path(path, index, index == len(tree) - 1))
    ]


def test_only_child_keeps_the_parent_path():
    assert extend_path((4,), 0, is_last=True) == (4,)


@given(TREES)
def test_paths_are_distinct_and_sort_in_row_order(tree):
    paths = list_leaf_paths(tree)
    assert paths == sorted(set(paths))


@given(TREES.map(list_leaf_paths).flatmap(st.permutations))
def test_attempt_is_whole_only_after_its_last_segment_in_any_order(paths):
    tracker = SegmentTracker()
    assert [tracker.add(path) for path in paths] == [False] * (len(paths) - 1) + [True]
