"""A pipeline for watching jobs, and waits for the contents of its tables."""

import os
import time
from pathlib import Path

from deltalake import DeltaTable

from tests.support.table_jobs import read_columns

TIMEOUT_S = 120


class Splitter:
    """Yields a row for each word of an input, with the identity of its instance."""

    def __init__(self):
        self.instance = os.urandom(8).hex()

    def __call__(self, row):
        text = bytes(row["data"]).decode()
        if text == "invalid":
            raise ValueError("the input is invalid")
        for word in text.split():
            yield {"word": word, "instance": self.instance}


def build_pipeline(source, table_uri, **options):
    stage = source.fetch().flat_map(Splitter)
    return stage.write_delta(table_uri, volatile_columns=["instance"], **options)


def read_texts(table_uri):
    """Return the words of each input in the order of its rows, by the last component of its id."""
    words = {}
    if DeltaTable.is_deltatable(table_uri) and DeltaTable(table_uri).file_uris():
        for input_id, _, word in sorted(read_columns(table_uri, ["input_id", "row_index", "word"])):
            words.setdefault(Path(input_id).name, []).append(word)
    return {name: " ".join(items) for name, items in words.items()}


def wait_until(job, condition):
    deadline_s = time.monotonic() + TIMEOUT_S
    while not condition():
        status = job.get_status()
        assert not status.has_ended and time.monotonic() < deadline_s, status
        time.sleep(0.1)


def wait_for_texts(job, table_uri, expected_texts):
    wait_until(job, lambda: read_texts(table_uri) == expected_texts)


def wait_for_message(job, text):
    wait_until(job, lambda: text in job.get_status().message)
