"""Which files a worker observes, and how it identifies files and libraries."""

import sys

import pytest

from headrace.protocol.messages.observation import FileDigest, find_changed_file, is_volatile
from headrace.worker.observation.exemptions import Exemptions, list_exempt_paths
from headrace.worker.observation.libraries import find_library
from headrace.worker.observation.run_observer import describe_file

REPOSITORY = "/data/hub/models--owner--name"


@pytest.mark.parametrize(
    ("path", "named_paths", "expected"),
    [
        ("/models/encoder.pt", [], False),
        ("/usr/src/app/encoder.pt", [], False),
        ("/dev/shm/encoder.pt", [], False),
        (f"{REPOSITORY}/snapshots/0123/model.safetensors", [], False),
        (f"{REPOSITORY}/refs/main", [], True),
        ("/models/.cache/huggingface/download/model.safetensors.metadata", ["/models"], True),
        ("/project/stages.py", [], False),
        ("/project/.env", [], True),
        ("/opt/cuda/libcudart.so.12", [], True),
        (f"{sys.prefix}/lib/package/data.json", ["/"], True),
        ("/scratch/job/object", [], True),
        ("/usr/share/models/encoder.pt", [], True),
        ("/usr/share/models/encoder.pt", ["/usr"], True),
        ("/usr/share/models/encoder.pt", ["/usr/share/models/"], False),
        ("/usr/share/models/encoder.pt", ["/usr/share/models/encoder.pt"], False),
        ("/project/.env", ["/project/.env"], False),
        ("/proc/self/status", ["/proc/self/status"], True),
    ],
)
def test_exempt_files(path, named_paths, expected):
    assert Exemptions(list_exempt_paths("/scratch"), named_paths).is_exempt(path) == expected


def test_telemetry_under_xdg_cache_home_is_exempt(monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", "/data/cache")
    exemptions = Exemptions(list_exempt_paths("/scratch"), [])

    assert exemptions.is_exempt("/data/cache/Microsoft/DeveloperTools/deviceid")
    assert not exemptions.is_exempt("/data/cache/encoder.pt")


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("/data/week/labels.json", True),
        ("/data", True),
        ("/data/*/*.json", True),
        ("/**/labels.json", True),
        ("/data/**", True),
        ("/data/*.json", False),
        ("/dat", False),
    ],
)
def test_volatile_patterns(pattern, expected):
    assert is_volatile("/data/week/labels.json", [pattern]) == expected


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        ([("/old/a", "1")], [("/new/a", "1")], None),
        ([("/a", "1")], [("/a", "2")], "/a"),
        ([("/a", "1")], [("/a", "1"), ("/b", "2")], "/b"),
        ([("/a", "1"), ("/b", "2")], [("/a", "2"), ("/b", "1")], "/a"),
        ([("/a", "1", "download"), ("/zip", "2", "download")], [("/a", "1")], None),
        ([("/a", "2", "download")], [("/a", "1")], "/a"),
        ([("/x/a", "1", "download")], [("/y/a", "2", "download")], "/x/a"),
        ([("/a", "1", "optional")], [("/a", "2", "optional")], None),
    ],
    ids=["moved", "changed", "added", "swapped", "cold", "cold_changed", "downloads", "scratch"],
)
def test_comparison_of_constructions(first, second, expected):
    first, second = ([FileDigest(*file) for file in files] for files in (first, second))

    assert find_changed_file(first, second) == expected
    assert (find_changed_file(second, first) is None) == (expected is None)


def test_hugging_face_file_keeps_its_key_across_commits_and_machines():
    paths = [
        f"{REPOSITORY}/snapshots/0123/config.json",
        f"/home{REPOSITORY}/snapshots/45/config.json",
    ]

    assert describe_file(0, paths[0]).key == describe_file(0, paths[1]).key
    assert describe_file(0, paths[0]).key != describe_file(0, f"{paths[0]}.bak").key


def test_library_is_its_public_version_or_else_its_source(tmp_path, monkeypatch):
    for name, text in {
        "imaging/__init__.py": "",
        "pictures-1.2+cpu.dist-info/RECORD": "imaging/__init__.py,,\n",
        "vendor/first/__init__.py": "",
        "vendor_first-3.dist-info/RECORD": "vendor/first/__init__.py,,\n",
        "vendor/second/__init__.py": "",
        "vendor_second-4.dist-info/RECORD": "vendor/second/__init__.py,,\n",
        "loose_module.py": "SCALE = 1",
    }.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(sys, "path", ["", str(tmp_path)])

    assert find_library("imaging") == ("pictures", "1.2")
    assert find_library("vendor.second") == ("vendor_second", "4")
    assert find_library("missing_module") is None
    first_version = find_library("loose_module").version
    (tmp_path / "loose_module.py").write_text("SCALE = 2")
    assert find_library("loose_module").version != first_version
