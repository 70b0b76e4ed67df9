"""Finish the check of a run whose shards `verification.py` has read, and print its figures."""

import argparse
import json
import pickle
from concurrent.futures import ThreadPoolExecutor

from benchmarks.scale import metrics
from benchmarks.scale.verification import RUN_PATH, SUMMARY_DIRECTORY, Summary, merge_summaries
from headrace.storage.store import open_store


def read_directory(store, directory: str) -> list[bytes]:
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(store.read, [info.path for info in store.list_objects(directory)]))


def build_report(root_uri: str) -> dict:
    store = open_store(root_uri)
    run = pickle.loads(store.read(RUN_PATH))
    summaries = [Summary(**pickle.loads(data)) for data in read_directory(store, SUMMARY_DIRECTORY)]
    output = merge_summaries(run, summaries)
    nodes = list(map(json.loads, read_directory(store, "workers")))
    figures = run.figures | metrics.summarize_throughput(run, output)
    figures |= metrics.summarize_commits(run, output)
    figures |= {key: max(node["maxima"][key] for node in nodes) for key in nodes[0]["maxima"]}
    outages = [outage for node in nodes for outage in node["outages"] if outage[0] < run.end_s]
    figures |= {"node_report_count": len(nodes), "killed_worker_count": len(outages)}
    if run.workload.frames_per_s:
        slot_count = run.figures["slot_count"]
        slot_outages = [(*outage, slot_count / run.figures["workers"]) for outage in outages]
        figures |= metrics.summarize_models(run, output, slot_count, slot_outages)
        figures |= metrics.summarize_each_model(run, output, [outage[0] for outage in outages])
    series = list(map(json.loads, read_directory(store, "coordinators")))
    return figures | metrics.summarize_coordinators(run, series)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root_uri")
    print(json.dumps(metrics.round_figures(build_report(parser.parse_args().root_uri))))
