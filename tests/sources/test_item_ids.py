"""The ids of items that hold objects of a script's classes."""

import dataclasses
import enum
import pickle

import headrace as hr


def derive_id(item):
    return pickle.loads(hr.from_items([item]).source.rows[0])["input_id"]


def test_enum_member_counts_by_its_name():
    old, new = enum.Enum("Model", "RESNET"), enum.Enum("Model", "CLIP RESNET")

    assert derive_id(new.CLIP) != derive_id(old.RESNET) == derive_id(new.RESNET)


def test_order_of_a_set_in_an_object_does_not_count():
    @dataclasses.dataclass
    class Clip:
        tags: set

    assert derive_id(Clip(set(range(0, 9, 8)))) == derive_id(Clip(set(range(8, -1, -8))))


def test_items_with_reference_cycles_through_sets_have_stable_ids():
    class Node:
        def __init__(self, index):
            self.index = index

    def derive_ids(indices):
        nodes = [Node(index) for index in indices]
        for node in nodes:
            node.neighbors = set(nodes) - {node}
        return {node.index: derive_id(node) for node in nodes}

    ids = derive_ids(range(12))

    assert len(set(ids.values())) == 12
    assert ids == derive_ids(reversed(range(12)))
    assert ids[0] != derive_ids([*range(11), 99])[0]
