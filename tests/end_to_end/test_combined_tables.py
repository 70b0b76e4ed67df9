"""Each table of a combined job keeps its own record, options and versions of the inputs."""

import os
import shutil
from contextlib import closing

import deltalake
import pytest

import headrace as hr
from headrace.coordinator.runtime.dry_run import perform_dry_runs
from headrace.errors import JobFailedError
from headrace.table.commit.deletion import delete_inputs
from headrace.table.reading.inspection import TableSnapshot
from tests.support.http_server import LoopbackServer
from tests.support.shards import build_shard
from tests.support.table_jobs import read_columns, read_error_ids


def parse_number(row):
    return {"number": int(bytes(row["data"]))}


def build_model(weights_path):
    """Return a stage that multiplies by the number in a file, and logs each construction."""
    path = str(weights_path)

    class Model:
        def __init__(self):
            with open(f"{path}.loads", "a") as file:
                file.write("x")
            with open(path) as file:
                self.factor = int(file.read())

        def __call__(self, row):
            return {"value": self.factor * row["number"]}

    return Model


def build_scaler(factor):
    def scale(row):
        return {"value": factor * row["number"]}

    return scale


class Workspace:
    """Input files that each hold a number, and a directory of tables."""

    def __init__(self, cluster, directory):
        self._cluster, self.directory = cluster, directory
        (directory / "inputs").mkdir()
        self.write_inputs(1, 2, 3)
        self.numbers = hr.read_files(directory / "inputs/*").fetch().map(parse_number)

    def write_inputs(self, *numbers):
        for number in numbers:
            (self.directory / "inputs" / str(number)).write_text(str(number))

    def build_branch(self, name, stage, source=None, **options):
        return (source or self.numbers).map(stage).write_delta(self.directory / name, **options)

    def build_model_branch(self, name, factor=None, **options):
        path = self.directory / f"{name}.weights"
        if factor:
            path.write_text(str(factor))
        return self.build_branch(name, build_model(path), **options)

    def run_job(self, *pipelines, **options):
        pipeline = hr.combine(*pipelines) if len(pipelines) > 1 else pipelines[0]
        return self._cluster.client.submit(pipeline, **options).wait(60, on_log=lambda _: None)

    def read_values(self, name):
        return sorted(value for (value,) in read_columns(self.directory / name, ["value"]))

    def list_files(self, name):
        return sorted(deltalake.DeltaTable(self.directory / name).file_uris())

    def count_loads(self, name):
        return len((self.directory / f"{name}.weights.loads").read_text())

    def read_pipeline(self, name):
        summary = TableSnapshot(self.directory / name).chain.summary
        return summary.pipelines[summary.revision]


@pytest.fixture
def workspace(cluster, tmp_path):
    return Workspace(cluster, tmp_path)


def list_counts(status, *names):
    return [tuple(getattr(table, name) for name in names) for table in status.tables.values()]


def test_third_model_loads_neither_other_one_and_rewrites_none_of_their_files(workspace):
    first, second = workspace.build_model_branch("a", 10), workspace.build_model_branch("b", 20)
    workspace.run_job(first, second)
    expected = [(workspace.count_loads(name), workspace.list_files(name)) for name in "ab"]

    status = workspace.run_job(first, second, workspace.build_model_branch("c", 30))

    assert [(workspace.count_loads(name), workspace.list_files(name)) for name in "ab"] == expected
    assert list_counts(status, "committed_count", "skipped_count") == [(0, 3), (0, 3), (3, 0)]
    assert workspace.read_values("c") == [30, 60, 90]


def test_table_records_what_its_pipeline_records_alone(workspace):
    first, second = workspace.build_model_branch("a", 10), workspace.build_model_branch("b", 20)
    workspace.run_job(first, second)
    combined = workspace.read_pipeline("b")
    shutil.rmtree(workspace.directory / "b")

    workspace.run_job(second)

    alone = workspace.read_pipeline("b")
    assert (combined.stages, combined.digests) == (alone.stages, alone.digests)
    files = [[(item.key, item.files, item.value) for item in p.files] for p in (combined, alone)]
    assert files[0] == files[1]
    assert "b.weights" in str(files[0]) and "a.weights" not in str(files[0])


def test_new_weights_replace_the_rows_of_only_their_table(workspace):
    first = workspace.build_model_branch("a", 10)
    workspace.run_job(first, workspace.build_model_branch("b", 20))
    expected = workspace.count_loads("a"), workspace.list_files("a")

    workspace.run_job(first, workspace.build_model_branch("b", 21, on_change="reprocess"))

    assert (workspace.count_loads("a"), workspace.list_files("a")) == expected
    assert workspace.read_values("b") == [21, 42, 63]


def test_new_weights_refuse_new_inputs_and_name_their_table(workspace):
    first = workspace.build_model_branch("a", 10)
    workspace.run_job(first, workspace.build_model_branch("b", 20))
    workspace.write_inputs(4)

    with pytest.raises(JobFailedError, match=r"/b: the table holds .*b\.weights"):
        workspace.run_job(first, workspace.build_model_branch("b", 21))

    assert workspace.read_values("b") == [20, 40, 60]


def test_job_that_one_table_refuses_touches_no_other(workspace):
    first = workspace.build_branch("a", build_scaler(1), version="1")
    workspace.run_job(first, workspace.build_branch("b", build_scaler(2)))
    expected_version = deltalake.DeltaTable(workspace.directory / "a").version()

    with pytest.raises(JobFailedError, match="/b: the table holds the output of another pipeline"):
        workspace.run_job(
            workspace.build_branch("a", build_scaler(5), version="2", on_change="reprocess"),
            workspace.build_branch("b", build_scaler(3)),
            workspace.build_branch("c", build_scaler(4)),
        )

    assert deltalake.DeltaTable(workspace.directory / "a").version() == expected_version
    assert not deltalake.DeltaTable.is_deltatable(str(workspace.directory / "c"))
    assert workspace.run_job(first).skipped_count == 3


def test_file_that_was_replaced_between_two_tables_changes_only_the_earlier(workspace):
    first, second = (workspace.build_branch(name, build_scaler(1)) for name in "ab")
    workspace.run_job(first)
    status = (path := workspace.directory / "inputs/2").stat()
    path.write_text("7")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    workspace.run_job(second)
    plans = perform_dry_runs(hr.combine(first, second).build_job_spec())

    status = workspace.run_job(first, second)

    assert [(plan.changed_count, plan.skipped_count) for plan in plans] == [(1, 2), (0, 3)]
    assert list_counts(status, "changed_count", "skipped_count") == [(1, 2), (0, 3)]
    assert workspace.read_values("a") == workspace.read_values("b") == [1, 3, 7]
    assert [workspace.run_job(item).skipped_count for item in (first, second)] == [3, 3]


@pytest.mark.parametrize("is_read_once", [False, True])
def test_file_of_a_shared_stage_is_volatile_for_one_table(workspace, is_read_once):
    path = str(workspace.directory / "factor")

    def read_factor(row):
        with open(path) as file:
            return {"value": int(file.read()) * row["number"]}

    def run_day(day, names):
        with open(path, "w") as file:
            file.write(str(10**day))
        items = [{"id": f"{day}-{number}", "number": number} for number in (1, 2)]
        stage = build_model(path) if is_read_once else read_factor
        rows = hr.from_items(items, id_column="id").map(stage)
        options = {"a": {"volatile_files": [path]}, "b": {"on_change": "keep"}}
        workspace.run_job(*(rows.write_delta(workspace.directory / n, **options[n]) for n in names))

    for day, names in enumerate(["ab", "ab", "a", "ba"]):
        run_day(day, names)

    assert workspace.read_values("a") == [1, 2, 10, 20, 100, 200, 1000, 2000]


@pytest.mark.parametrize("names", ["ab", "ba"])
def test_input_and_its_sidecar_that_only_one_table_has_replaced(workspace, names):
    def read_sidecar(row):
        with open(f"{row['uri']}.label") as file:
            return {"value": int(file.read())}

    def write_input(name, label):
        for suffix in ("txt", "txt.label"):
            (workspace.directory / f"{name}.{suffix}").write_text(str(label))

    rows = hr.read_files(workspace.directory / "*.txt").map(read_sidecar)
    branches = {name: rows.write_delta(workspace.directory / name) for name in names}
    write_input("changed", 1)
    workspace.run_job(*branches.values())
    write_input("changed", 22)
    workspace.run_job(branches["a"])
    write_input("new", 3)

    workspace.run_job(*branches.values())

    assert workspace.read_values("a") == workspace.read_values("b") == [3, 22]


def test_tables_with_different_ids_for_one_url_are_refused(workspace):
    def serve_number(request):
        request.send_body(b"1")

    def build_branch(name, item):
        source = hr.from_items([item]).fetch().map(parse_number)
        return workspace.build_branch(name, build_scaler(1), source)

    with closing(LoopbackServer(serve_number)) as server:
        url = f"{server.endpoint}/clip?X-Amz-Signature=secret&X-Amz-Credential=key"
        # An earlier release has kept the credentials in the default id.
        workspace.run_job(build_branch("a", {"input_id": url, "uri": url}))

        with pytest.raises(JobFailedError, match="tables have different ids for") as error:
            workspace.run_job(*(build_branch(name, {"uri": url}) for name in "ab"))

        assert "secret" not in str(error.value)
        statuses = [workspace.run_job(build_branch(name, {"uri": url})) for name in "ab"]
    assert [status.committed_count for status in statuses] == [0, 1]


def test_deleted_input_runs_again_only_for_its_table(workspace):
    branches = [workspace.build_branch(name, build_scaler(1)) for name in "ab"]
    workspace.run_job(*branches)
    delete_inputs(str(workspace.directory / "b"), [str(workspace.directory / "inputs/2")])

    status = workspace.run_job(*branches)

    assert list_counts(status, "committed_count", "skipped_count") == [(0, 3), (1, 2)]


def test_each_table_has_its_own_winner_of_a_key(workspace):
    def reject_one(row):
        return {"value": 1 // (row["number"] - 1) and row["number"]}

    lines = [f"{workspace.directory}/inputs/{number},same" for number in (1, 2)]
    (path := workspace.directory / "manifest.csv").write_text("\n".join(["uri,key", *lines]))
    source = hr.read_manifest(path, unique_by="key").fetch().map(parse_number)
    branches = [
        workspace.build_branch("a", build_scaler(1), source),
        workspace.build_branch("b", reject_one, source, max_error_rate=1),
    ]
    workspace.run_job(*branches)

    status = workspace.run_job(*branches)

    assert list_counts(status, "committed_count", "duplicate_count") == [(0, 1), (1, 1)]
    assert (workspace.read_values("a"), workspace.read_values("b")) == ([1], [2])


def test_input_that_leaves_the_source_table_leaves_every_table(workspace):
    workspace.run_job(workspace.numbers.write_delta(workspace.directory / "source"))

    def run_branches():
        source = hr.read_results(workspace.directory / "source")
        return workspace.run_job(
            *(workspace.build_branch(n, build_scaler(2), source) for n in "ab")
        )

    run_branches()
    delete_inputs(str(workspace.directory / "source"), [str(workspace.directory / "inputs/2")])

    assert run_branches().message.count("deleted 1 inputs") == 2
    assert workspace.read_values("a") == workspace.read_values("b") == [2, 6]


def test_conflicting_type_gives_an_entry_only_in_its_table(workspace):
    def mix_types(row):
        return {"value": "text" if row["number"] == 2 else row["number"]}

    workspace.run_job(
        workspace.build_branch("a", mix_types), workspace.build_branch("b", build_scaler(1))
    )

    assert (workspace.read_values("a"), workspace.read_values("b")) == ([1, 3], [1, 2, 3])
    assert [len(read_error_ids(workspace.directory / name)) for name in "ab"] == [1, 0]


@pytest.mark.parametrize("location", ["directory", "url", "url with a query"])
def test_tables_with_different_shards_are_completed_by_one_job(workspace, location):
    shards = {
        f"/{index}.tar": build_shard({f"{n}.data": str(n).encode() for n in (index, index + 10)})
        for index in range(3)
    }

    def serve_shard(request):
        request.send_body(shards[request.path.partition("?")[0]], headers={"ETag": '"1"'})

    def run_tables(names, shard_count):
        source = hr.read_webdataset(uris[:shard_count]).map(parse_number)
        return workspace.run_job(
            *(workspace.build_branch(n, build_scaler(1), source) for n in names)
        )

    with closing(LoopbackServer(serve_shard)) as server:
        query = "?v=1" * (location == "url with a query")
        uris = [f"{server.endpoint}{path}{query}" for path in shards]
        if location == "directory":
            uris = [f"{workspace.directory}{path}" for path in shards]
            for uri, data in zip(uris, shards.values(), strict=True):
                with open(uri, "wb") as file:
                    file.write(data)
        run_tables("a", 1)
        run_tables("b", 2)

        status = run_tables("abc", 3)

        assert list_counts(status, "committed_count", "skipped_count") == [(4, 2), (2, 4), (6, 0)]
        for name in "abc":
            assert workspace.read_values(name) == [0, 1, 2, 10, 11, 12]
            assert run_tables(name, 3).skipped_count == 6


@pytest.mark.parametrize(("names", "first_shards"), [("b", []), ("ab", []), ("ab", [1])])
def test_replay_awaits_the_scan_of_a_shard_that_its_table_has(workspace, names, first_shards):
    marker_path = str(workspace.directory / "marker")
    paths = [workspace.directory / f"{index}.tar" for index in range(3)]
    for index, path in enumerate(paths):
        path.write_bytes(build_shard({f"{index}{n}.data": str(n).encode() for n in range(4)}))

    def add_marker(row):
        return {"value": row["number"] + os.path.exists(marker_path)}

    def run_tables(names, indexes):
        source = hr.read_webdataset([str(paths[index]) for index in indexes]).map(parse_number)
        stages = {"a": build_scaler(1), "b": add_marker}
        workspace.run_job(*(workspace.build_branch(n, stages[n], source) for n in names))

    if first_shards:
        run_tables("a", first_shards)
    run_tables("b", [2])
    for path in paths:  # A copy has the same samples, but must be scanned again.
        status = path.stat()
        os.replace(shutil.copy(path, workspace.directory / "copy"), path)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    (workspace.directory / "marker").touch()

    with pytest.raises(JobFailedError, match="the table holds the output of another pipeline"):
        run_tables(names, range(3))


def test_object_is_requested_as_often_for_three_tables_as_for_one(tmp_path):
    paths = []

    def serve_number(request):
        paths.append(request.path)
        request.send_body(request.path[1:].encode())

    def count_requests(names):
        paths.clear()
        items = [{"uri": f"{server.endpoint}/{number}"} for number in range(4)]
        source = hr.from_items(items).fetch().map(parse_number)
        workspace.run_job(*(workspace.build_branch(n, build_scaler(1), source) for n in names))
        return sorted(paths)

    # A second worker would repeat inputs for its check, and take over inputs that are fetched.
    cluster = hr.LocalCluster(1, memory="768MiB", cpus=2)
    with cluster, closing(LoopbackServer(serve_number)) as server:
        workspace = Workspace(cluster, tmp_path)
        assert count_requests("abc") == count_requests("d")
