"""Jobs with `requirements`. Every package is a local wheel, and uv is offline."""

import concurrent.futures
import importlib
import multiprocessing
import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import polars
import psutil
import pytest

import headrace as hr
from headrace.worker.environments.required_modules import (
    find_required_modules,
    omit_required_modules,
)
from tests.support.commands import run_headrace
from tests.support.node_processes import TIMEOUT_S, NodeProcesses, wait_until
from tests.support.wheels import build_wheel

# A source distribution whose build runs `{code}`, and then copies a wheel.
BUILD_BACKEND = """
import os, pathlib, shutil, time
def build_wheel(directory, config_settings=None, metadata_directory=None):
    {code}
    return os.path.basename(shutil.copy({wheel_path!r}, directory))
"""
BUILD_SYSTEM = '[build-system]\nrequires = []\nbuild-backend = "backend"\nbackend-path = ["."]\n'


@pytest.fixture(scope="module", autouse=True)
def offline_installer(tmp_path_factory):
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("UV_OFFLINE", "1")
        monkeypatch.setenv("UV_NO_CONFIG", "1")
        monkeypatch.setenv("UV_CACHE_DIR", str(tmp_path_factory.mktemp("uv-cache")))
        yield


@pytest.fixture(scope="module")
def cluster(offline_installer):
    with hr.LocalCluster(memory="512MiB", cpus=1) as cluster:
        yield cluster


@pytest.fixture
def submit_job(cluster, tmp_path):
    def submit(function, requirements, client=cluster.client, **options):
        table_path = tmp_path / f"table-{len(client.get_cluster_status().jobs)}"
        pipeline = hr.from_items([1, 2]).map(function, **options).write_delta(table_path)
        return client.submit(pipeline, requirements=requirements)

    return submit


def read_values(job):
    return set(polars.read_delta(job.wait(timeout_s=TIMEOUT_S).table_uri)["value"])


def read_version(_row=None, module_name="sample_library"):
    try:
        return {"value": importlib.import_module(module_name).VERSION}
    except ModuleNotFoundError:
        return {"value": "missing"}


def read_prefix(_row):
    return {"value": sys.prefix}


def write_source_project(directory, code):
    wheel_path = build_wheel(directory, "sample_library", "1")
    (directory / "pyproject.toml").write_text(BUILD_SYSTEM)
    (directory / "backend.py").write_text(
        BUILD_BACKEND.format(code=code, wheel_path=str(wheel_path))
    )
    return directory


def test_each_job_imports_its_own_version(submit_job, tmp_path):
    old, new = ([build_wheel(tmp_path, "sample_library", version)] for version in "12")

    jobs = [submit_job(read_version, requirements) for requirements in (old, new, None, old)]

    assert list(map(read_values, jobs)) == [{"1"}, {"2"}, {"missing"}, {"1"}]


def test_environment_is_reused_until_its_files_differ(submit_job, tmp_path):
    wheel_path = build_wheel(tmp_path, "sample_library", "1")
    by_name = ["--no-index", f"--find-links {tmp_path}", "sample-library"]
    first, second = (read_values(submit_job(read_prefix, r)) for r in ([wheel_path], by_name))
    build_wheel(tmp_path, "sample_library", "1", "VERSION = 'rebuilt'")

    assert first == second != {sys.prefix}
    assert read_values(submit_job(read_version, [wheel_path])) == {"rebuilt"}
    assert read_values(submit_job(read_prefix, ["numpy"])) == {sys.prefix}


def test_dependencies_come_from_the_worker_if_they_can(submit_job, tmp_path):
    build_wheel(tmp_path, "helper_library", "3")
    source = "import helper_library, numpy; VERSION = f'{helper_library.VERSION} {numpy.__file__}'"
    build_wheel(tmp_path, "sample_library", "1", source, ["helper-library", "numpy>=2"])

    job = submit_job(read_version, ["--no-index", f"-f {tmp_path}", "sample-library"])

    assert read_values(job) == {f"3 {np.__file__}"}


def test_requirement_replaces_a_package_of_the_worker_only_for_its_job(submit_job, tmp_path):
    wheel_path = build_wheel(tmp_path, "iniconfig", "99")

    def read_file_name(_row):
        return {"value": importlib.import_module("iniconfig").__file__}

    assert read_values(submit_job(read_version, [wheel_path], fn_args=["iniconfig"])) == {"99"}
    assert read_values(submit_job(read_file_name, None)) == {read_file_name(None)["value"]}


def test_programs_and_child_processes_have_the_packages(submit_job, tmp_path):
    files = {
        "sample_library-1.dist-info/entry_points.txt": "[console_scripts]\ntool=sample_library:f"
    }
    wheel_path = build_wheel(tmp_path, "sample_library", "1", "def f(): print(7)", files=files)

    def run_children(_row):
        with concurrent.futures.ProcessPoolExecutor(
            1, multiprocessing.get_context("spawn")
        ) as pool:
            version = pool.submit(read_version).result()["value"]
        return {"value": f"{version} {subprocess.check_output(['tool'], text=True).strip()}"}

    assert read_values(submit_job(run_children, [wheel_path])) == {"1 7"}


@pytest.mark.parametrize(
    ("name", "version", "dependencies", "message"),
    [
        ("sample_library", "1", ["absent-library"], "(?s)uv cannot install.*absent-library"),
        ("numpy", "1.26", [], r"(?s)uv cannot install.*numpy>=2"),
        ("headrace", "99", [], "must not replace Headrace"),
        ("msgspec", "99", [], "cannot use the job's environment"),
    ],
)
def test_failed_installation_fails_only_its_job(
    submit_job, tmp_path, name, version, dependencies, message
):
    job = submit_job(read_version, [build_wheel(tmp_path, name, version, "", dependencies)])

    with pytest.raises(hr.JobFailedError, match=message):
        job.wait(timeout_s=TIMEOUT_S)
    assert read_values(submit_job(read_version, None)) == {"missing"}


@pytest.mark.parametrize("enforcement", ["gate", "poll"])
def test_installation_that_exceeds_the_budget_is_stopped(submit_job, tmp_path, enforcement):
    code = "blocks = [(b'x' * 2**20, time.sleep(0.005)) for _ in range(1000)]"
    project = write_source_project(tmp_path / "project", code)

    with hr.LocalCluster(memory="512MiB", cpus=1, memory_enforcement=enforcement) as cluster:
        job = submit_job(read_version, [project], cluster.client)
        with pytest.raises(hr.JobFailedError, match="needs more than --memory=512"):
            job.wait(timeout_s=TIMEOUT_S)


def test_cancellation_stops_the_installation(submit_job, tmp_path):
    pid_path = tmp_path / "pid"
    code = f"os.symlink(str(os.getpid()), {str(pid_path)!r}); time.sleep(600)"
    job = submit_job(read_version, [write_source_project(tmp_path / "project", code)])
    wait_until(pid_path.is_symlink)
    wait_until(lambda: "installing the job's requirements" in job.get_status().message)

    job.cancel()

    wait_until(lambda: not psutil.pid_exists(int(os.readlink(pid_path))))
    assert read_values(submit_job(read_version, None)) == {"missing"}


def test_installation_continues_across_a_restart_of_the_coordinator(submit_job, tmp_path):
    builds_path, release_path = tmp_path / "builds", tmp_path / "may_finish"
    code = f"open({str(builds_path)!r}, 'a').write('x')\n"
    code += f"    while not os.path.exists({str(release_path)!r}): time.sleep(0.05)"
    project = write_source_project(tmp_path / "project", code)
    with NodeProcesses(tmp_path) as nodes:
        coordinator = nodes.start_coordinator("--state=state")
        nodes.start_worker()
        job = submit_job(read_version, [project], nodes.client)
        wait_until(builds_path.exists)

        coordinator.kill()
        coordinator.wait()
        nodes.start_coordinator("--state=state")
        wait_until(lambda: job.get_status().worker_count)
        release_path.touch()

        assert read_values(job) == {"1"}
        assert builds_path.read_text() == "x"


def test_worker_that_resolves_another_version_is_excluded(submit_job, tmp_path):
    def wait_for_marker(row):
        wait_until((tmp_path / "may_finish").is_dir)
        return read_version(row)

    class Stage:
        def __init__(self):
            read_version()

        def __call__(self, row):
            return wait_for_marker(row)

    with NodeProcesses(tmp_path) as nodes:
        nodes.start_coordinator()
        for version in "112":
            build_wheel(directory := tmp_path / f"wheels-{version}", "sample_library", version)
            nodes.start_worker(UV_FIND_LINKS=str(directory), PYTHONPATH=os.pathsep.join(sys.path))
        nodes.client.wait_for_workers(3)
        job = submit_job(Stage, ["--no-index", "sample-library"], nodes.client)

        faults = wait_until(
            lambda: [w.fault for w in nodes.client.get_cluster_status().workers if w.fault]
        )
        (tmp_path / "may_finish").mkdir()

        assert len(faults) == 1 and "sample_library" in faults[0]
        assert read_values(job) == {"1"}


def test_worker_logs_no_credential_of_a_failed_requirement(submit_job, tmp_path):
    requirement = "x @ http://127.0.0.1:1/x-1-py3-none-any.whl?token=secret-of-the-index"
    with NodeProcesses(tmp_path) as nodes:
        nodes.start_coordinator()
        worker = nodes.start_worker()
        with pytest.raises(hr.JobFailedError):
            submit_job(read_version, [requirement], nodes.client).wait(timeout_s=TIMEOUT_S)

        assert "x-1-py3-none-any.whl" in (log := nodes.read_log(worker))
        assert "secret-of-the-index" not in log


def test_run_command_installs_a_file_of_requirements(tmp_path):
    build_wheel(tmp_path / "wheels", "sample_library", "5")
    (tmp_path / "requirements.txt").write_text("./wheels/sample_library-5-py3-none-any.whl\n")
    (tmp_path / "pipeline.py").write_text(
        "import headrace as hr\n"
        "def read_version(row):\n"
        "    import sample_library\n"
        "    return {'value': sample_library.VERSION}\n"
        "pipeline = hr.from_items([1]).map(read_version).write_delta('table')\n"
    )

    run_headrace(
        tmp_path, "run", "pipeline.py", "--requirements=requirements.txt", "--memory=288MiB"
    )

    assert polars.read_delta(str(tmp_path / "table"))["value"].to_list() == ["5"]


def publish_directory(directory, build):
    if not directory.exists():
        write_source_project(directory, "pass")
    build_wheel(directory, "sample_library", "1", f"VERSION = {build!r}")
    return [directory]


def publish_flat_index(directory, build):
    build_wheel(directory, "sample_library", "1", f"VERSION = {build!r}")
    return ["--no-index", f"--find-links {directory}", "sample-library"]


def publish_data_file(directory, build):
    source = "import pathlib, sys; VERSION = pathlib.Path(sys.prefix, 'build.txt').read_text()"
    files = {"sample_library-1.data/data/build.txt": build}
    return [build_wheel(directory, "sample_library", "1", source, files=files)]


@pytest.mark.parametrize("publish", [publish_directory, publish_flat_index, publish_data_file])
def test_job_gets_the_latest_build_of_an_unchanged_version(submit_job, tmp_path, publish):
    for build in ("first", "second"):
        job = submit_job(read_version, publish(tmp_path / "project", build))

        assert read_values(job) == {build}


@pytest.mark.slow
@pytest.mark.parametrize("is_local", [False, True])
def test_requirement_precedes_a_checkout_beside_the_script(tmp_path, is_local):
    wheel_path = build_wheel(tmp_path, "sample_library", "2", "def f(): return 'wheel'")
    (tmp_path / "requirements.txt").write_text(str(wheel_path))
    (tmp_path / "sample_library.py").write_text("VERSION = '3'\ndef f(): return 'checkout'")
    (tmp_path / "pipeline.py").write_text(
        "import headrace as hr, sample_library\n"
        "def describe(row):\n"
        "    return {'value': f'{sample_library.f()} {sample_library.VERSION}'}\n"
        "pipeline = hr.from_items([1]).map(describe).write_delta('table')\n"
    )
    arguments = ("run", "pipeline.py", "--requirements=requirements.txt")

    with NodeProcesses(tmp_path) as nodes:
        if is_local:
            run_headrace(tmp_path, *arguments, "--memory=512MiB", "--cpus=1")
        else:
            nodes.start_coordinator()
            nodes.start_worker(PYTHONSAFEPATH="1")
            run_headrace(tmp_path, *arguments, **nodes.environment)

    assert polars.read_delta(str(tmp_path / "table"))["value"].to_list() == ["wheel 2"]


def test_archive_omits_the_required_modules_that_the_worker_has(tmp_path, monkeypatch):
    dependencies = ["helper-library>=1", "optional-library; extra == 'more'"]
    files = {"namespace/theirs.py": ""}
    for name in ("sample_library", "helper_library", "optional_library"):
        is_root = name == "sample_library"
        path = build_wheel(
            tmp_path, name, "1", "", dependencies * is_root, files if is_root else {}
        )
        shutil.unpack_archive(path, tmp_path / "site", "zip")
    monkeypatch.syspath_prepend(tmp_path / "site")
    kept_paths = ["namespace/mine.py", "optional_library.py"]
    paths = [*kept_paths, "namespace/theirs.py", "helper_library.py", "sample_library/new.py"]

    for text, count in (("--no-index\nSample.Library==1", 2), ("sample-library[more]", 1)):
        assert omit_required_modules(paths, find_required_modules(text, [])) == kept_paths[:count]


def test_files_that_a_cleaner_has_deleted_are_installed_again(submit_job, tmp_path):
    requirements = [build_wheel(tmp_path, "sample_library", "7")]
    [prefix] = read_values(submit_job(read_prefix, requirements))
    next(Path(prefix).rglob("sample_library/__init__.py")).unlink()

    assert read_values(submit_job(read_version, requirements)) == {"7"}


@pytest.mark.slow
def test_requirement_with_native_code_precedes_a_checkout(tmp_path):
    wheel_path = build_wheel(tmp_path, "sample_library", "2", files={"sample_library/a.so": ""})
    (tmp_path / "requirements.txt").write_text(str(wheel_path))
    (tmp_path / "sample_library.py").write_text("VERSION = '3'")
    (tmp_path / "pipeline.py").write_text(
        "import headrace as hr, sample_library\n"
        "rows = hr.from_items([1]).map(lambda _: {'value': sample_library.VERSION})\n"
        "pipeline = rows.write_delta('table')\n"
    )
    arguments = ("run", "pipeline.py", "--requirements=requirements.txt")

    run_headrace(tmp_path, *arguments, "--memory=512MiB", "--cpus=1")

    assert polars.read_delta(str(tmp_path / "table"))["value"].to_list() == ["2"]


@pytest.mark.slow
@pytest.mark.parametrize("is_beside_script", [False, True])
def test_editable_requirement_precedes_another_checkout(tmp_path, is_beside_script):
    (script_directory := tmp_path / "script").mkdir()
    project = script_directory if is_beside_script else tmp_path / "project"
    source_directory = script_directory if is_beside_script else project / "src"
    files = {"sample_library.pth": str(source_directory)}
    wheel_path = build_wheel(project, "sample_library", "1", files=files, has_module=False)
    backend = BUILD_BACKEND.format(code="pass", wheel_path=str(wheel_path))
    (project / "backend.py").write_text(f"{backend}build_editable = build_wheel")
    (project / "pyproject.toml").write_text(BUILD_SYSTEM)
    source_directory.mkdir(exist_ok=True)
    for directory, name in ((source_directory, "project"), (script_directory, "checkout")):
        (directory / "sample_library.py").write_text(f"VERSION = '1'\ndef f(): return {name!r}")
    (script_directory / "requirements.txt").write_text(f"-e {project}")
    (script_directory / "pipeline.py").write_text(
        "import headrace as hr, sample_library\n"
        "sample_library.VERSION = '2'\n"
        "def describe(row):\n"
        "    return {'value': f'{sample_library.f()} {sample_library.VERSION}'}\n"
        "pipeline = hr.from_items([1]).map(describe).write_delta('table')\n"
    )

    with NodeProcesses(tmp_path) as nodes:
        nodes.start_coordinator()
        nodes.start_worker(PYTHONSAFEPATH="1")
        arguments = ("run", "pipeline.py", "--requirements=requirements.txt")
        run_headrace(script_directory, *arguments, **nodes.environment)

    values = polars.read_delta(str(script_directory / "table"))["value"].to_list()
    assert values == ["checkout 2" if is_beside_script else "project 1"]
