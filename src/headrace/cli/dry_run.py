"""The output of `run --dry-run`."""

from headrace.cli.terminal import print_text
from headrace.client.output import print_notice
from headrace.errors import TableError
from headrace.protocol.fingerprint_parts import reveal_keys
from headrace.protocol.messages.job import JobSpec

_UNKNOWN_EFFECTS = {
    "error": "refuse the job",
    "replay": "refuse the job",
    "reprocess": "make every input with an outcome count as changed",
}


def print_dry_run(spec: JobSpec) -> None:
    """Print the counts to stdout and their limits to stderr. Raise the job's refusal, if any."""
    from headrace.coordinator.runtime.dry_run import perform_dry_run

    result = perform_dry_run(spec)
    print_text(
        f"{result.new_count:,} new, {result.changed_count:,} changed, "
        f"{result.skipped_count:,} skipped, {result.duplicate_count:,} duplicates"
    )
    if result.refusal:
        raise TableError(f"the job would be refused: {reveal_keys(result.refusal)}")
    if spec.limit is not None and spec.limit < result.new_count + result.changed_count:
        print_notice(f"the job would process only {spec.limit:,} inputs, which is its limit")
    if result.withdrawn_count:
        print_notice(
            f"the job would delete {result.withdrawn_count:,} inputs that no longer have an "
            "output in the source table"
        )
    print_notice("no input was fetched and no stage has run, so either may still fail")
    if result.has_outputs and (effect := _UNKNOWN_EFFECTS.get(spec.on_change)):
        print_notice(
            "only a job compares the files that stages read, and replays stored rows; "
            f"a difference there would {effect}"
        )
