"""Copies a table of embeddings to Lance, and prints the nearest neighbors of one of its rows.

Usage: pip install pylance && python examples/lance_search.py TABLE_URI INPUT_ID ROW_INDEX

video_embeddings.py writes such a table.
"""

import sys

import lance
import pyarrow as pa
from deltalake import DeltaTable

import headrace as hr


def copy_table(table_uri, lance_uri, dimension):
    """Streams the rows. Lance searches only lists of a fixed size, which Delta Lake lacks."""
    vector_type = pa.list_(pa.float32(), dimension)
    schema = pa.schema({"input_id": pa.string(), "row_index": pa.int64(), "embedding": vector_type})
    rows = DeltaTable(table_uri).to_pyarrow_dataset().scanner(columns=schema.names).to_reader()
    return lance.write_dataset(rows.cast(schema), lance_uri, mode="overwrite")


def find_neighbors(dataset, embedding, count=5):
    """Compares with every row. For millions of rows, call `dataset.create_index` first."""
    nearest = {"column": "embedding", "q": embedding, "k": count, "metric": "cosine"}
    return dataset.to_table(columns=["input_id", "row_index", "_distance"], nearest=nearest)


if __name__ == "__main__":
    table_uri, input_id, row_index = sys.argv[1:]
    query = hr.read_outputs(table_uri, [input_id])["embedding"][int(row_index)].as_py()
    dataset = copy_table(table_uri, f"{table_uri.rstrip('/')}.lance", len(query))
    for row in find_neighbors(dataset, query).to_pylist():
        print(f"{row['_distance']:.4f}\t{row['input_id']}\t{row['row_index']}")
