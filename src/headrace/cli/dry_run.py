"""The output of `run --dry-run`."""

from headrace.cli.terminal import print_text
from headrace.client.output import print_notice
from headrace.errors import TableError
from headrace.protocol.fingerprint_components import reveal_keys
from headrace.protocol.messages.job import JobSpec
from headrace.storage.uri import redact_text

_UNKNOWN_EFFECTS = {
    "error": "refuse the job",
    "replay": "refuse the job",
    "reprocess": "make every input with an outcome count as changed",
}


def print_dry_run(spec: JobSpec) -> None:
    """Print the counts to stdout and their limits to stderr. Raise the job's refusal, if any."""
    from headrace.coordinator.runtime.dry_run import perform_dry_runs

    results, refusals = perform_dry_runs(spec), []
    prefixes = [f"{redact_text(table.uri)}: " if results[1:] else "" for table in spec.tables]
    for prefix, result in zip(prefixes, results, strict=True):
        print_text(
            f"{prefix}{result.new_count:,} new, {result.changed_count:,} changed, "
            f"{result.skipped_count:,} skipped, {result.duplicate_count:,} duplicates"
        )
        refusals += [f"{prefix}{reveal_keys(result.refusal)}"] if result.refusal else []
    if refusals:
        raise TableError("the job would be refused: " + "\n".join(refusals))
    for prefix, result, table in zip(prefixes, results, spec.tables, strict=True):
        if spec.limit is not None and spec.limit < result.new_count + result.changed_count:
            print_notice(
                f"{prefix}the job would process only {spec.limit:,} inputs, which is its limit"
            )
        if result.withdrawn_count:
            print_notice(
                f"{prefix}the job would delete {result.withdrawn_count:,} inputs that no longer "
                "have an output in the source table"
            )
        if result.has_outputs and (effect := _UNKNOWN_EFFECTS.get(table.on_change)):
            print_notice(
                f"{prefix}only a job compares the files that stages read, and replays stored "
                f"rows; a difference there would {effect}"
            )
    print_notice("no input was fetched and no stage has run, so either may still fail")
