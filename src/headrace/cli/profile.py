"""The command `profile`, which writes a flame graph of one stage of a running job."""

import os
from collections import Counter
from pathlib import Path

import click

from headrace.cli.flame_graph import render_flame_graph
from headrace.cli.jobs import pass_client
from headrace.cli.terminal import print_text
from headrace.client.client import Client
from headrace.protocol.messages.profile import MAX_PROFILE_DURATION_S

_SHOWN_FRAME_COUNT = 5


@click.command("profile")
@click.argument("job_id")
@click.option("--stage", "stage_name", required=True, help="A name that `status JOB_ID` shows.")
@click.option(
    "--duration",
    "duration_s",
    type=click.IntRange(1, MAX_PROFILE_DURATION_S),
    default=10,
    show_default=True,
    metavar="SECONDS",
    help="How long to sample.",
)
@click.option("--worker", "worker_id", default="", help="[default: the stage's busiest worker]")
@click.option(
    "--output",
    "-o",
    "output_path",
    type=click.Path(dir_okay=False, writable=True, path_type=Path),
    default="profile.svg",
    show_default=True,
    help="The SVG file to write.",
)
@pass_client
def profile_stage(
    client: Client, job_id: str, stage_name: str, duration_s: int, worker_id: str, output_path: Path
) -> None:
    """Write a flame graph of one stage of a running job. The worker needs py-spy."""
    if not os.access(output_path.parent, os.W_OK):
        message = f"{str(output_path.parent)!r} is no writable directory"
        raise click.BadParameter(message, param_hint="--output")
    samples = client.get_job(job_id).sample_stacks(stage_name, duration_s, worker_id)
    innermost_counts: Counter[str] = Counter()
    for stack, count in samples.stacks:
        innermost_counts[stack[-1]] += count
    total_count = innermost_counts.total()
    title = (
        f"Stage {stage_name!r} of job {job_id} on worker {samples.worker_id}: "
        f"{total_count:,} samples in {samples.duration_s} s"
    )
    try:
        output_path.write_bytes(render_flame_graph(title, samples.stacks))
    except OSError as error:
        raise click.FileError(str(output_path), error.strerror) from None
    print_text(title)
    for frame, count in innermost_counts.most_common(_SHOWN_FRAME_COUNT):
        print_text(f"  {count / total_count:>4.0%}  {frame}")
    print_text(f"Wrote {output_path}")
