"""Which samples of a table belong to an HTTP shard whose URL or content changes between jobs."""

import threading
from contextlib import closing

import pytest

import headrace as hr
from headrace.cli.tables import audit_table
from headrace.coordinator.runtime import run_storage
from headrace.errors import ConfigurationError, ManifestError
from headrace.sources.manifest import open_manifest, open_manifests
from tests.support.http_server import LoopbackServer
from tests.support.measured_cluster import open_dataset
from tests.support.shards import build_shard

SECRET = "9f8e7d6c5b4a39281706f5e4"
# Pairs of URLs, to which 1 and 2 are appended, and the name of the parameter that differs.
TARGETS = [
    ("a.tar?v=", "v"),
    ("a.tar?token=week", "token"),
    ("a.tar?versionId=", "versionId"),
    (f"a.tar?hm={SECRET}", "hm"),
    (f"download?name=x/a.tar&requestid={SECRET}", "requestid"),
    ("export.tar?week", ""),
]


class ShardServer:
    """Serves `samples`, whatever the URL is. All shards have one ETag, and most have one size."""

    def __init__(self):
        self.samples = {"x/0": "1"}
        self.headers = {"ETag": '"1"'}

    def handle_request(self, request):
        members = {f"{key}.txt": text.encode() for key, text in self.samples.items()}
        request.send_body(build_shard(members), headers=self.headers)


@pytest.fixture
def server():
    shards = ShardServer()
    with closing(LoopbackServer(shards.handle_request)) as loopback:
        shards.endpoint = loopback.endpoint
        yield shards


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(1, memory="768MiB", cpus=2) as cluster:
        yield cluster


@pytest.fixture
def run_job(cluster, server, tmp_path):
    """A function that runs a job, and returns its committed count and the table's labels."""

    def run_job(targets, id_parameters=None, user=""):
        endpoint, table_uri = server.endpoint.replace("//", f"//{user}"), str(tmp_path / "table")
        urls = [f"{endpoint}/{target}" for target in targets.split()]
        samples = hr.read_webdataset(urls, id_parameters)
        pipeline = samples.map(lambda sample: {"label": sample["txt"].decode()})
        run_job.pipeline = pipeline.write_delta(table_uri)
        status = cluster.client.submit(run_job.pipeline).wait()
        assert audit_table(table_uri, samples.source) == 0
        table = open_dataset(table_uri).to_table()
        stored_text = (tmp_path / "table" / "_headrace" / "shards.json").read_text()
        assert SECRET not in stored_text + "".join(table["input_id"].to_pylist())
        return status.committed_count, "".join(sorted(table["label"].to_pylist()))

    return run_job


@pytest.mark.slow
@pytest.mark.parametrize(("target", "name"), TARGETS)
@pytest.mark.parametrize("is_selector", [False, True])
def test_new_parameter_and_content_are_refused_until_id_parameters_decides(
    server, run_job, target, name, is_selector
):
    run_job(f"{target}1")
    server.samples = {"x/0": "2"}
    with pytest.raises(hr.HeadraceError, match=rf"key 'x/0'.*id_parameters.*'{name}'"):
        run_job(f"{target}2")

    id_parameters, expected_labels = ([name], "12") if is_selector else ([], "2")
    assert run_job(f"{target}2", id_parameters) == (1, expected_labels)
    assert run_job(f"{target}2", id_parameters) == (0, expected_labels)
    if is_selector:
        server.samples = {"x/0": "1"}
        assert run_job(f"{target}1", id_parameters) == (0, "12")


@pytest.mark.slow
@pytest.mark.parametrize("target", [target for target, _ in TARGETS])
def test_equal_content_keeps_its_samples_under_another_parameter(server, run_job, target):
    run_job(f"{target}1")
    server.headers = {"ETag": '"2"'}

    assert run_job(f"{target}2") == run_job(f"{target}1") == (0, "1")


@pytest.mark.slow
@pytest.mark.parametrize("target", ["a.tar", "a.tar?inline=false", f"a.tar?token={SECRET}"])
@pytest.mark.parametrize("has_validator", [False, True])
def test_rewritten_shard_of_the_same_url_replaces_its_samples(
    server, run_job, target, has_validator
):
    for label, expected_count in [("1", 1), ("1", 0), ("2", 1), ("2", 0), ("1", 1)]:
        server.samples = {"x/0": label}
        server.headers = {"ETag": f'"{label}"'} if has_validator else {}
        assert run_job(target) == (expected_count, label)


@pytest.mark.slow
def test_password_and_cloud_signature_never_select_a_shard(server, run_job):
    for label in "12":
        server.samples, server.headers = {"x/0": label}, {"ETag": f'"{label}"'}
        target = f"a.tar?X-Amz-Date={label}&X-Amz-Signature={SECRET}{label}&x-id=GetObject"
        assert run_job(target, user=f"user:{SECRET}{label}@") == (1, label)


@pytest.mark.slow
def test_user_may_select_a_shard(server, run_job):
    run_job("a.tar", user=f"{SECRET}1:password@")
    server.samples = {"x/0": "2"}
    with pytest.raises(hr.HeadraceError, match="'@'"):
        run_job("a.tar", user=f"{SECRET}2:password@")

    assert run_job("a.tar", ["@"], user=f"{SECRET}2:password@") == (1, "12")


@pytest.mark.slow
def test_id_parameters_apply_to_shards_that_were_stored_without_them(server, run_job):
    run_job(f"get?dataset={SECRET}1&ticket=a")
    server.samples = {"x/0": "2"}
    assert run_job(f"get?dataset={SECRET}2&ticket=b", ["dataset"]) == (1, "12")

    server.samples = {"x/0": "3"}
    assert run_job(f"get?dataset={SECRET}1&ticket=c", ["dataset"]) == (1, "23")


@pytest.mark.slow
def test_shard_is_not_refused_if_no_stored_sample_is_in_question(server, run_job, tmp_path):
    run_job("get?shard=1")
    assert run_job("get?shard=2 get?shard=1") == (1, "11")

    server.samples = {"y": "3"}
    assert run_job("get?shard=3") == (1, "113")

    hr.delete_inputs(tmp_path / "table", [f"{server.endpoint}/get?shard=3/y"])
    server.samples = {"y": "4"}
    assert run_job("get?shard=4") == (1, "114")


def forget_records(directory):
    """Earlier releases stored no record. Up to a55ee90, they gave the ids of `id_parameters=[]`."""
    (directory / "table" / "_headrace" / "shards.json").unlink()


def store_fixed_manifest(pipeline, monkeypatch):
    """Earlier releases indexed all shards first, and stored the fingerprint of that manifest."""
    monkeypatch.setattr(
        run_storage,
        "open_manifests",
        lambda *arguments, may_grow, **options: open_manifests(*arguments, **options),
    )
    storage = run_storage.RunStorage("released", pipeline.build_job_spec(), threading.Event())
    with closing(storage):
        table = storage.open_table(0)
        table.load_snapshot()
        table.finish_run()


@pytest.mark.slow
@pytest.mark.parametrize("headers", [{}, {"ETag": '"1"'}])
def test_released_id_is_kept_by_the_url_of_the_last_job(
    server, run_job, tmp_path, monkeypatch, headers
):
    server.headers = headers
    run_job("get?shard=1", [])
    store_fixed_manifest(run_job.pipeline, monkeypatch)
    forget_records(tmp_path)
    with pytest.raises(hr.HeadraceError, match="Pass read_webdataset"):
        run_job("get?shard=2")
    with pytest.raises(hr.HeadraceError, match="Run the table's last job once more"):
        run_job("get?shard=2", ["shard"])

    assert run_job("get?shard=1") == (0, "1")
    assert run_job("get?shard={1,2}", ["shard"]) == (1, "11")


@pytest.mark.slow
@pytest.mark.parametrize(("label", "expected_result"), [("1", (1, "11")), ("2", (2, "22"))])
def test_released_id_is_kept_in_another_list_if_no_parameter_selects(
    server, run_job, tmp_path, label, expected_result
):
    run_job("a.tar?raw=false", [])
    forget_records(tmp_path)
    server.samples, server.headers = {"x/0": label}, {"ETag": f'"{label}"'}

    assert run_job("{a,b}.tar?raw=false", []) == expected_result


@pytest.mark.slow
@pytest.mark.parametrize("id_parameters", [None, ["shard"]])
def test_released_id_that_shows_its_query_is_kept(server, run_job, tmp_path, id_parameters):
    run_job("get?shard=1 a.tar")
    forget_records(tmp_path)

    assert run_job("a.tar b.tar get?shard=1", id_parameters) == (1, "111")


@pytest.mark.slow
def test_released_id_that_shows_another_value_is_of_another_shard(server, run_job, tmp_path):
    run_job("get?shard=1&v=1")
    forget_records(tmp_path)

    assert run_job("get?shard=2&v=2", ["shard"]) == (1, "11")
    assert run_job("get?shard=1&v=3", ["shard"]) == (0, "11")


@pytest.mark.slow
def test_released_id_of_several_shards_stores_no_sample_twice(server, run_job, tmp_path):
    for shard in "12":
        server.samples = {shard: shard}
        run_job(f"get?shard={shard}", [])
        forget_records(tmp_path)
    assert run_job("get?shard=2", ["shard"]) == (0, "12")

    server.samples = {"1": "1"}
    with pytest.raises(hr.HeadraceError, match="key '1'"):
        run_job("get?shard=1", ["shard"])


@pytest.mark.slow
def test_released_shard_without_a_validator_is_replaced_under_another_url(
    server, run_job, tmp_path
):
    server.headers = {}
    run_job("get?shard=1&token=a")
    forget_records(tmp_path)
    server.samples = {"x/0": "2"}

    assert run_job("get?shard=1&token=b", ["shard"]) == (1, "2")


def list_ids(urls, directory, id_parameters=None):
    source = hr.read_webdataset(urls, id_parameters).source
    with closing(open_manifest(source, directory, str(directory / "table"))) as manifest:
        return [input_id for ids in manifest.iterate_ids() for input_id in ids.to_pylist()]


def test_listed_shards_that_differ_only_in_a_token_keep_different_ids(server, tmp_path):
    urls = [f"{server.endpoint}/a.tar?token={SECRET}{index}" for index in range(3)]

    input_ids = list_ids(urls, tmp_path)

    assert len(set(input_ids)) == 3 and SECRET not in "".join(input_ids)
    assert list_ids(urls[::-1], tmp_path) == input_ids[::-1]


def test_id_has_only_the_named_parameters(server, tmp_path):
    url = f"{server.endpoint}/get"

    assert list_ids(f"{url}?v=7&shard=1", tmp_path, ["shard"]) == [f"{url}?shard=1/x/0"]


def test_two_urls_of_one_shard_are_refused(tmp_path):
    with pytest.raises(ManifestError, match=r"2 URLs of .*/get are one shard"):
        list_ids("http://127.0.0.1:1/get?shard={1,2}", tmp_path, [])


@pytest.mark.parametrize(
    ("id_parameters", "message"),
    [("shard", "a list of names"), (1, "a list of names"), (["shrad"], r"only .*\['shard'\]")],
)
def test_invalid_id_parameters_are_refused(id_parameters, message):
    with pytest.raises(ConfigurationError, match=message):
        hr.read_webdataset("http://127.0.0.1:1/get?shard=1", id_parameters)
