"""`store_files` on every store, and its mistakes."""

import hashlib

import numpy as np
import pytest

import headrace as hr
from headrace.errors import StageOutputError
from headrace.storage.failures import StoreAccessError
from headrace.storage.store import open_store


@pytest.mark.parametrize("scheme", ["local", "s3", "gs", "az"])
def test_equal_contents_share_one_object_that_their_digest_names(request, tmp_path, scheme):
    uri = f"{tmp_path if scheme == 'local' else request.getfixturevalue(f'{scheme}_uri')}/files"
    contents = [b"first", b"", None, bytearray(b"first")]
    items = hr.from_items([{"input_id": i, "image": data} for i, data in enumerate(contents)])

    rows = items.store_files("image", f"{uri}/", ".jpg").take()

    first, empty = (f"{hashlib.sha256(data).hexdigest()}.jpg" for data in contents[:2])
    expected_uris = [f"{uri}/{first}", f"{uri}/{empty}", None, f"{uri}/{first}"]
    assert [row["image"] for row in rows] == expected_uris
    store = open_store(uri)
    objects = {info.path: store.read(info.path) for info in store.list_objects()}
    assert objects == {first: b"first", empty: b""}


@pytest.mark.parametrize(
    ("row", "expected_text"),
    [({"picture": b""}, "has only .*'picture'"), ({"image": np.ones(2)}, "bytes .* not ndarray")],
)
def test_row_without_bytes_is_refused(tmp_path, row, expected_text):
    with pytest.raises(StageOutputError, match=expected_text):
        hr.from_items([row]).store_files("image", tmp_path).take()


def test_unwritable_directory_is_no_fault_of_the_input(tmp_path):
    (tmp_path / "file").touch()

    with pytest.raises(StoreAccessError):
        hr.from_items([b"data"]).store_files("item", tmp_path / "file").take()


@pytest.mark.parametrize(
    ("uri", "suffix", "expected_text"),
    [
        ("/clips/scenes", ".mp4", "would become inputs"),
        ("/clips/2/thumbnails", ".jpg", "would become inputs"),
        ("/table/thumbnails", "", "vacuum would delete"),
        ("http://127.0.0.1/thumbnails", "", "cannot write to"),
        ("/thumbnails", "/../a.jpg", "suffix must be an extension"),
    ],
)
def test_unsafe_destination_is_refused(uri, suffix, expected_text):
    with pytest.raises(hr.ConfigurationError, match=expected_text):
        hr.read_files("/clips/**/*.{mp4,jpg}").fetch().store_files("data", uri, suffix).write_delta(
            "/table"
        )
