"""Formats results as tables of medians and ranges."""

import statistics
from collections import defaultdict
from collections.abc import Sequence

from benchmarks.harness.trial import Result


def format_report(results: Sequence[Result]) -> str:
    """Return a row of medians per case, with the range of its first metric.

    Results with violations are excluded from the medians and listed at the end.
    """
    runs_by_case = defaultdict(list)
    for result in sorted(results, key=lambda result: result.case):
        if not result.violations:
            runs_by_case[result.case].append(result.metrics)
    rows_by_header = defaultdict(list)
    for case, runs in runs_by_case.items():
        columns = [[run[name] for run in runs] for name in runs[0]]
        cells = [_format_number(statistics.median(values)) for values in columns]
        if len(runs) > 1:
            cells[0] += f" ({_format_number(min(columns[0]))}-{_format_number(max(columns[0]))})"
        rows_by_header["case", "runs", *runs[0]].append([case, str(len(runs)), *cells])
    sections = [_format_table([header, *rows]) for header, rows in rows_by_header.items()]
    sections += [
        f"FAILED {result.case}: {result.violations}" for result in results if result.violations
    ]
    return "\n\n".join(sections)


def _format_number(value: float) -> str:
    decimal_count = 3 if abs(value) < 10 else 1 if abs(value) < 1000 else 0
    return f"{value:.{decimal_count}f}"


def _format_table(rows: Sequence[Sequence[str]]) -> str:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join(" ".join(map(str.ljust, row, widths)).rstrip() for row in rows)
