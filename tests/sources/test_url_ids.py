"""The default ids of URLs with credentials, in new tables and in those of earlier releases."""

from contextlib import closing

import pytest
from pyroaring import BitMap

import headrace as hr
from headrace.cli.tables import audit_table
from headrace.sources.audit import find_duplicates
from headrace.sources.manifest import open_manifest
from headrace.storage.signed_urls import remove_credentials
from tests.support.manifests import read_unique_rows
from tests.support.measured_cluster import open_dataset

SECRET = "dummy-secret-0123456789"
ROOT = "http://127.0.0.1"


def sign_url(name, signature_index=0):
    return f"{ROOT}/{name}?X-Amz-Expires=60&X-Amz-Signature={SECRET}{signature_index}"


@pytest.fixture(params=["manifest", "items"])
def read_urls(request, tmp_path):
    def read_urls(urls, **options):
        if request.param == "items":
            return hr.from_items([{"uri": url} for url in urls], **options)
        path = tmp_path / f"{len(list(tmp_path.iterdir()))}.txt"
        path.write_text("\n".join(urls))
        return hr.read_manifest(path, **options)

    return read_urls


def test_id_lacks_only_known_credentials(read_urls, tmp_path):
    expected_ids = {
        "h/a?versionId=2&X-Amz-Date=1&X-Amz-Security-Token=t&X-Amz-Signature=s": "h/a?versionId=2",
        "h/b?X-Goog-Credential=c&X-Goog-Signature=s&generation=7": "h/b?generation=7",
        "h/c?sv=2022-11-02&sp=r&se=2025&sig=s&snapshot=1#t=5": "h/c?snapshot=1#t=5",
        "h/d?Expires=1&Signature=s&Key-Pair-Id=K": "h/d",
        "h/e?AWSAccessKeyId=K&Expires=1&Signature=s": "h/e",
        "user:p@ss@h:80/f@1": "user@h:80/f@1",
        **{url: url for url in ["h:80/g@1?", "h/g?se=1&sig=2", "h/g?token=cat", "h/g?policy=1"]},
    }
    urls = [f"https://{url}" for url in expected_ids]

    rows = read_unique_rows(read_urls(urls).source, tmp_path)

    assert [row["uri"] for row in rows] == urls
    assert [row["input_id"].removeprefix("https://") for row in rows] == [*expected_ids.values()]


def test_token_that_may_select_the_object_becomes_a_digest():
    first, second = (remove_credentials(f"{ROOT}/get?token={SECRET}{i}") for i in range(2))

    assert first != second and SECRET not in first
    assert remove_credentials(first) == first


def test_only_the_last_signature_of_a_url_is_an_input(read_urls, tmp_path):
    source = read_urls([sign_url("a", index) for index in (0, 0, 1, 2)]).source

    with closing(open_manifest(source, tmp_path)) as manifest:
        positions = BitMap(range(manifest.input_count)) - find_duplicates(manifest, tmp_path)
        assert [record.uri for record in manifest.read_inputs(positions)] == [sign_url("a", 2)]


@pytest.mark.slow
def test_table_keeps_its_signed_ids_and_gains_no_others(read_urls, tmp_path):
    table_uri = str(tmp_path / "table")
    with hr.LocalCluster(1, memory="768MiB", cpus=2) as cluster:
        for inputs in [
            # Earlier releases had these ids by default.
            read_urls([sign_url("old")], id_column="uri"),
            read_urls([sign_url("old"), sign_url("new", 1)]),
            read_urls([sign_url("old", 1), sign_url("new", 1), sign_url("new", 11)]),
        ]:
            pipeline = inputs.map(lambda row: {"seen_id": row["input_id"]})
            cluster.client.submit(pipeline.write_delta(table_uri)).wait()
            assert audit_table(table_uri, inputs.source) == 0
        assert cluster.client.submit(pipeline.write_delta(table_uri)).wait().committed_count == 0

    table = open_dataset(table_uri).to_table()
    assert sorted(table["input_id"].to_pylist()) == [f"{ROOT}/new", sign_url("old")]
    assert table["seen_id"].to_pylist() == table["input_id"].to_pylist()
    files = [path for path in (tmp_path / "table").rglob("*") if path.is_file()]
    assert not [path for path in files if f"{SECRET}1".encode() in path.read_bytes()]
    urls = [sign_url("old", 2), sign_url("new", 1)]
    assert len(hr.read_outputs(table_uri, urls)) == hr.delete_inputs(table_uri, urls) == 2
    assert open_dataset(table_uri).count_rows() == 0


@pytest.mark.slow
def test_several_stored_signatures_of_an_object_stay_separate_inputs(read_urls, tmp_path):
    table_uri, urls = tmp_path / "table", [sign_url("a", index) for index in range(3)]
    with hr.LocalCluster(1, memory="768MiB", cpus=2) as cluster:
        for inputs in (read_urls(urls[:2], id_column="uri"), read_urls(urls[2:])):
            pipeline = inputs.map(lambda row: {"url": row["uri"]})
            cluster.client.submit(pipeline.write_delta(table_uri)).wait()
        hr.delete_inputs(table_uri, urls[1:])
        for url in urls[1:]:
            pipeline = read_urls([url]).map(lambda row: {"url": row["uri"]})
            cluster.client.submit(pipeline.write_delta(table_uri)).wait()

    assert sorted(open_dataset(table_uri).to_table()["url"].to_pylist()) == urls
    assert [hr.delete_inputs(table_uri, urls[:2]) for _ in range(2)] == [2, 0]
    assert open_dataset(table_uri).to_table()["url"].to_pylist() == urls[2:]
