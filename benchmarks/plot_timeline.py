"""Plot the workers' memory and the model's busy share over time, for results saved with --output.

Usage: python -m benchmarks.plot_timeline RESULTS.jsonl IMAGE WORKLOAD [WORKLOAD ...]
"""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure

from benchmarks.clips.workloads import STANDARD, VARIATIONS

WORKLOADS = STANDARD | VARIATIONS


def plot_timelines(timelines: dict[str, dict[str, list[int]]]) -> Figure:
    """Return a figure with one column for each workload in `timelines`."""
    figure = Figure(figsize=(3.6 * len(timelines), 4.4), layout="constrained")
    grid = figure.subplots(2, len(timelines), sharex="col", squeeze=False)
    for (name, timeline), (memory_axes, model_axes) in zip(timelines.items(), grid.T, strict=True):
        workers = WORKLOADS[name].workers
        for index, worker in enumerate(workers):
            # The last second is incomplete, and may have no sample.
            peaks = timeline[f"worker{index}"][:-1]
            memory_axes.stairs(peaks, baseline=None, label=f"worker {index}")
            budget_line = memory_axes.axhline(worker.memory_mib, color="black", linestyle="--")
        budget_line.set_label("budget")
        memory_axes.set(title=name, ylim=(0, 1.08 * max(worker.memory_mib for worker in workers)))
        model_axes.stairs(timeline["model"], fill=True, color="slategray")
        model_axes.set(xlabel="seconds after submission", xmargin=0, ylim=(0, 100))
    grid[0, 0].set_ylabel("memory (MiB)")
    grid[1, 0].set_ylabel("model busy (%)")
    handles, labels = grid[0, 0].get_legend_handles_labels()
    figure.legend(handles, labels, loc="outside upper center", ncols=len(labels), frameon=False)
    return figure


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path)
    parser.add_argument("image", type=Path)
    parser.add_argument("workloads", nargs="+", choices=WORKLOADS)
    arguments = parser.parse_args()
    results = map(json.loads, arguments.results.read_text().splitlines())
    latest = {result["case"]: result["timeline"] for result in results}
    plot_timelines({name: latest[name] for name in arguments.workloads}).savefig(arguments.image)
