"""Drawing the stages of a job with several tables."""

from collections.abc import Iterable
from itertools import combinations
from random import Random

from msgspec.structs import replace

from headrace.protocol.messages.job import StageSpec
from simulation.scenario import (
    PIPELINES,
    Kind,
    Scenario,
    build_stages,
    generate_scenario,
    make_splittable,
)

# One executor of each stage must fit in the smallest budget beside the largest valid input.
_MAX_STAGE_COUNT, _MAX_MODEL_COUNT = 8, 3

# The stages from the root to one stage, each with the index of the table that has added it.
Path = tuple[tuple[int, Kind], ...]


def build_tree(paths: list[Path]) -> list[StageSpec]:
    """Return the stages of a job with a table at the end of each of `paths`."""
    nodes = _list_nodes(paths)
    *stages, write_stage = build_stages([node[-1][1] for node in nodes])
    for index, node in enumerate(nodes[1:], 1):
        stages[index] = replace(stages[index], parent_index=nodes.index(node[:-1]))
    return [*stages, replace(write_stage, leaf_indexes=tuple(map(nodes.index, paths)))]


def generate_tree_scenario(random: Random) -> Scenario:
    """Half of the scenarios split their inputs, with failing checks and parts that vanish."""
    paths: list[Path] = [tuple((0, kind) for kind in random.choice(PIPELINES))]
    table_count = random.choice([2, 2, 3, 4])
    while len(paths) < table_count:
        kinds, prefix = random.choice(PIPELINES), random.choice(_list_nodes(paths))
        suffix = kinds[random.randint(0, len(kinds)) :]
        if _is_valid([*paths, path := (*prefix, *((len(paths), kind) for kind in suffix))]):
            paths.append(path)
    stages = build_tree(paths)
    scenario = generate_scenario(
        random, make_splittable(stages) if random.random() < 0.5 else stages
    )
    scenario.part_rows = random.choice([1, 2])
    scenario.lost_part_share = random.choice([0, 0.3, 1])
    for profile in scenario.inputs:
        profile.mismatch_index = random.choices([None, 0, 2], [18, 1, 1])[0]
    return scenario


def _list_nodes(paths: Iterable[Path]) -> list[Path]:
    """Return the path of each stage, in preorder."""
    return sorted({path[:stop] for path in paths for stop in range(1, len(path) + 1)})


def _is_valid(paths: list[Path]) -> bool:
    """Each path expands at most once, before its other flat_map stages. `combine` accepts it."""
    nodes = _list_nodes(paths)
    for path in paths:
        kinds = [kind for _, kind in path if kind in ("flat_map", "ordered", "single")]
        if kinds and (kinds[0] != "flat_map" or "flat_map" in kinds[1:]):
            return False
    ordered = [node for node in nodes if node[-1][1] == "ordered"]
    sources = [node for node in nodes if node[-1][1] == "flat_map"]
    return (
        len(nodes) <= _MAX_STAGE_COUNT
        and sum(node[-1][1] == "model" for node in nodes) <= _MAX_MODEL_COUNT
        and not any(
            first[: len(source)] == second[: len(source)] == source
            and second[: len(first)] != first
            for first, second in combinations(ordered, 2)
            for source in sources
        )
    )
