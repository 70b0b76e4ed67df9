"""The `demo` command: the main job on synthetic clips, with every answer checked."""

import sys
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from headrace.cli import options
from headrace.cli.run import RESUME_MESSAGE, follow_job
from headrace.cli.tables import audit_table
from headrace.cli.terminal import explain_interruption, print_text
from headrace.errors import StorageError, TableError
from headrace.pipeline.readers import read_manifest
from headrace.units import format_size

if TYPE_CHECKING:
    from headrace.media.synthetic import Clip

_FRAME_SIZE = (270, 480)
_MAX_BLOB_BYTES = 1_000_000
_QUERY_EXAMPLE = """
Query the table with any Delta Lake reader, for example in Python:

from deltalake import DeltaTable, QueryBuilder
table = DeltaTable({table_uri!r})
query = "SELECT input_id, frame_index, embedding[1:3] AS head FROM frames LIMIT 5"
print(QueryBuilder().register("frames", table).execute(query).read_all())
"""


@click.command("demo")
@click.option(
    "--directory",
    type=click.Path(file_okay=False, resolve_path=True, path_type=Path),
    default="headrace-demo",
    show_default=True,
    help="Where to keep the clips and the table.",
)
@click.option("--clips", "clip_count", type=click.IntRange(min=1), default=300, show_default=True)
@click.option("--workers", type=click.IntRange(min=1), default=2, show_default=True)
@click.option(
    "--memory",
    metavar="SIZE",
    default="512MiB",
    show_default=True,
    callback=options.convert_size,
    help="Each worker's budget.",
)
@options.memory_enforcement_option
def run_demo(directory: Path, clip_count: int, **cluster_options: Any) -> None:
    """Embed synthetic clips locally, and verify the table.

    After Ctrl-C, the same command resumes. To start again, delete the directory.
    """
    from headrace.media import synthetic

    generator = synthetic.ClipGenerator(frame_size=_FRAME_SIZE, max_blob_bytes=_MAX_BLOB_BYTES)
    input_ids = (f"clip-{index:05}" for index in range(clip_count))
    clips = {input_id: generator.describe_clip(input_id) for input_id in input_ids}
    manifest_path = directory / "synthetic-clips" / "manifest.csv"
    table_uri = str(directory / "embeddings")
    pipeline = (
        read_manifest(manifest_path, id_column="id")
        .fetch()
        .flat_map(synthetic.decode)
        .map(synthetic.resize)
        .map_batches(synthetic.Model, name="embed", resources={"model": 1})
        .write_delta(table_uri, version="demo")
    )
    with explain_interruption(RESUME_MESSAGE):
        blob_bytes = _write_clips(manifest_path, clips)
        decoded_bytes = sum(clip.decoded_bytes for clip in clips.values())
        print_text(
            f"{clip_count:,} clips of {format_size(blob_bytes)} in total decode to "
            f"{format_size(decoded_bytes)}. Each worker has a budget of "
            f"{format_size(cluster_options['memory'])}.\n"
        )
        exit_code = follow_job(partial(pipeline.run, **cluster_options))
        if exit_code := exit_code or audit_table(table_uri, pipeline.source):
            sys.exit(exit_code)
        _check_embeddings(table_uri, clips)
    print_text("Every embedding equals that of a serial loop.")
    print_text(_QUERY_EXAMPLE.format(table_uri=table_uri))


def _write_clips(manifest_path: Path, clips: dict[str, "Clip"]) -> int:
    """Write the manifest and the clips that do not exist yet, and return the size of all clips."""
    paths = {input_id: manifest_path.with_name(f"{input_id}.bin") for input_id in clips}
    try:
        manifest_path.parent.mkdir(parents=True, exist_ok=True)
        for input_id, path in paths.items():
            if not path.exists():
                partial_path = path.with_suffix(".partial")
                partial_path.write_bytes(clips[input_id].encode())
                partial_path.rename(path)
        rows = "".join(f"{input_id},{path.name}\n" for input_id, path in paths.items())
        manifest_path.write_text(f"id,uri\n{rows}")
    except OSError as error:
        raise StorageError(f"cannot write the demo's clips: {error}") from None
    return sum(path.stat().st_size for path in paths.values())


def _check_embeddings(table_uri: str, clips: dict[str, "Clip"]) -> None:
    import numpy as np
    import pyarrow.compute as pc
    from deltalake import DeltaTable
    from pyarrow.fs import LocalFileSystem, SubTreeFileSystem

    # With the default file system, Arrow's threads can crash the interpreter as it exits.
    table = DeltaTable(table_uri).to_pyarrow_table(
        filesystem=SubTreeFileSystem(table_uri, LocalFileSystem())
    )
    for input_id, clip in clips.items():
        rows = table.filter(pc.equal(table["input_id"], input_id)).sort_by("row_index")
        values = pc.list_flatten(rows["embedding"]).to_numpy()
        if not np.array_equal(values, clip.compute_expected_embeddings().ravel()):
            raise TableError(f"the embeddings of {input_id} differ from those of a serial loop")
