"""How the client reads `requirements`."""

import pytest

from headrace.errors import ConfigurationError
from headrace.pipeline.requirements import read_requirements


def test_file_is_sent_with_its_included_files_and_absolute_paths(tmp_path, monkeypatch):
    project = tmp_path / "project"
    (project / "wheels").mkdir(parents=True)
    (project / "timm").mkdir()
    (project / "wheels/a-1-py3-none-any.whl").touch()
    (project / "limits.txt").touch()
    (project / "base.txt").write_text("timm\n-c limits.txt\n")
    lines = [
        "\ufeff-r base.txt",
        "--find-links wheels",
        "./wheels/a-1-py3-none-any.whl[extra] ; python_version > '3'",
        "a @ wheels/a-1-py3-none-any.whl",
        "b @ https://example.test/b.whl",
        "/only/on/workers/c.whl",
        "d==1 \\",
        "    --hash=sha256:00",
    ]
    (project / "requirements.txt").write_text("\r\n".join(lines))
    monkeypatch.chdir(tmp_path)

    assert read_requirements("project/requirements.txt").text.splitlines() == [
        "timm",
        f"-c {project}/limits.txt",
        f"--find-links file://{project}/wheels",
        f"file://{project}/wheels/a-1-py3-none-any.whl[extra] ; python_version > '3'",
        f"a @ file://{project}/wheels/a-1-py3-none-any.whl",
        *lines[4:],
    ]


def test_file_may_be_utf_16(tmp_path):
    (tmp_path / "requirements.txt").write_text("timm==1.0\r\n", encoding="utf-16")

    assert read_requirements(tmp_path / "requirements.txt").text == "timm==1.0"


@pytest.mark.parametrize("option", [None, [], ["", "# A comment."]])
def test_option_without_a_package_needs_no_environment(option):
    assert read_requirements(option) is None


@pytest.mark.parametrize(
    ("option", "message"),
    [
        ("timm==1.0", "Pass packages as a list"),
        ({"pip": ["timm"]}, "must be a file's path, or a list"),
        (5, "must be a file's path, or a list"),
        ("cycle.txt", "includes itself"),
    ],
)
def test_invalid_option_is_refused(option, message, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "cycle.txt").write_text("-r cycle.txt")

    with pytest.raises(ConfigurationError, match=message):
        read_requirements(option)
