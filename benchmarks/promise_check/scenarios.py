"""The jobs and deletions that a run applies to each table, and their expected outcomes."""

import os
import random
import zlib
from dataclasses import dataclass, field, replace
from functools import cached_property

import numpy as np
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq

from benchmarks.promise_check.workload import Clip, compute_digest, generate_inputs

WORKLOADS = (
    "clips",
    "one-row",
    "large-batches",
    "ordered",
    "service",
    "replacement",
    "migration",
    "priorities",
)
DUPLICATE_COUNT = 7
_CHANGED_SHARE = 0.4
_DELETED_SHARE = 0.1
_HIGH_PRIORITY_DELAY_S = 25


@dataclass(frozen=True)
class Step:
    """A job or a deletion, after which the table has the outcomes of exactly `inputs`."""

    inputs: dict[str, Clip] = field(default_factory=dict)
    workload: str = "clips"
    model_version: int = 0
    is_deletion: bool = False
    priority: int = 0
    delay_s: float = 0

    @cached_property
    def manifest_name(self) -> str:
        names = {input_id: clip.name for input_id, clip in self.inputs.items()}
        return f"manifest-{zlib.crc32(repr(names).encode()):08x}.parquet"

    @cached_property
    def expected_outputs(self) -> dict[str, dict]:
        """The row count and digest of each input that has rows."""
        outputs = {}
        for input_id, clip in self.inputs.items():
            is_ordered = self.workload == "ordered"
            embeddings = clip.compute_embeddings(int(input_id), self.model_version, is_ordered)
            if row_count := len(embeddings):
                digest = compute_digest(np.arange(row_count), embeddings)
                outputs[input_id] = {"row_count": row_count, "digest": digest}
        return outputs

    def find_affected_ids(self, previous: "Step") -> set[str]:
        """Return the inputs whose outcome this step adds, replaces or removes."""
        return {
            input_id
            for input_id in self.inputs.keys() | previous.inputs.keys()
            if self.model_version != previous.model_version
            or self.inputs.get(input_id) is not previous.inputs.get(input_id)
        }


# The steps of each table. Tables are written concurrently.
Scenario = dict[str, list[Step]]


def build_scenario(seed: int, input_count: int, workload: str) -> Scenario:
    """Return the steps of `workload`. The last job of each table is a repetition."""
    clips = generate_inputs(seed, input_count, workload)
    generator = random.Random(seed)
    first = Step({str(index): clip for index, clip in enumerate(clips)}, workload)

    def change_inputs(step: Step) -> Step:
        changed_ids = generator.sample(list(step.inputs), int(_CHANGED_SHARE * len(step.inputs)))
        changes = {input_id: generator.choice(clips) for input_id in changed_ids}
        return replace(step, inputs=step.inputs | changes)

    def remove_inputs(step: Step, share: float) -> Step:
        inputs = {key: clip for key, clip in step.inputs.items() if generator.random() >= share}
        return replace(step, inputs=inputs)

    def delete_and_restore(step: Step) -> list[Step]:
        return [step, replace(remove_inputs(step, _DELETED_SHARE), is_deletion=True), step]

    scenario = {"table": [first]}
    if workload == "replacement":
        changed = change_inputs(first)
        reprocessed = replace(change_inputs(changed), model_version=1)
        scenario = {"table": [first, changed, *delete_and_restore(reprocessed)]}
    elif workload == "migration":
        released = remove_inputs(first, 0.7)
        scenario = {"table": [released, first, *delete_and_restore(change_inputs(first))]}
    elif workload == "priorities":
        scenario = {
            "low-a": [first],
            "low-b": [replace(change_inputs(first), model_version=1)],
            "high": [replace(first, model_version=2, priority=5, delay_s=_HIGH_PRIORITY_DELAY_S)],
        }
    return {name: [*steps, replace(steps[-1], delay_s=0)] for name, steps in scenario.items()}


def write_inputs(root_uri: str, scenario: Scenario) -> None:
    """Write the clips, and manifests whose last `DUPLICATE_COUNT` rows repeat earlier rows."""
    if root_uri.startswith("s3://"):
        file_system = pyarrow.fs.S3FileSystem(
            endpoint_override=os.environ["AWS_ENDPOINT_URL"],
            access_key=os.environ["AWS_ACCESS_KEY_ID"],
            secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
            region=os.environ["AWS_REGION"],
            allow_bucket_creation=True,
        )
    else:
        file_system = pyarrow.fs.LocalFileSystem()
    root_path = root_uri.removeprefix("s3://")
    file_system.create_dir(f"{root_path}/clips")
    steps = [step for table_steps in scenario.values() for step in table_steps]
    for clip in {clip for step in steps for clip in step.inputs.values()}:
        if clip.kind != "missing":
            with file_system.open_output_stream(f"{root_path}/clips/{clip.name}") as stream:
                stream.write(clip.content)
    for step in steps:
        rows = [
            {"id": input_id, "uri": f"{root_uri}/clips/{clip.name}"}
            for input_id, clip in step.inputs.items()
        ]
        manifest = pa.Table.from_pylist(rows + rows[:DUPLICATE_COUNT])
        pq.write_table(manifest, f"{root_path}/{step.manifest_name}", filesystem=file_system)
