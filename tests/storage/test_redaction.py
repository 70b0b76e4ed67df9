"""Credentials in URLs with raw characters, and control characters in what stages print."""

import os
import subprocess
import sys
from contextlib import closing

import pytest

from headrace.coordinator.runtime.dashboard_registry import DashboardRegistry
from headrace.executor.process.subprocesses import read_subprocess_stderr
from headrace.storage.fetch.fetcher import Fetcher
from headrace.storage.store import open_object
from headrace.storage.uri import redact_input_id, redact_text, redact_uri
from headrace.units import MIB
from tests.support.fetching import fetch_all

# The user names are addresses, so that any parse of a URL stays on loopback.
URLS = {
    "http://HOST/a?rscd=attachment; filename=a b.mp4&sig=SECRET": "http://HOST/a",
    'http://HOST/a?rscd=filename="a.mp4"&sig=SECRET': "http://HOST/a",
    'http://HOST/12" mix.mp4?sig=SECRET': 'http://HOST/12" mix.mp4',
    "http://127.0.0.1:my SECRET@HOST/a": "http://HOST/a",
    "http://127.0.0.1:SECRET<@HOST/a": "http://HOST/a",
    "http://127.0.0.1:SECRET/x@HOST/a": "http://HOST/a",
    "http://127.0.0.1:SECRET?x@HOST/a": "http://HOST/a",
    "http://127.0.0.1:SECRET#x@HOST/a": "http://HOST/a",
}


@pytest.mark.parametrize(("url", "expected_url"), URLS.items())
def test_url_with_raw_characters_loses_its_credentials(url, expected_url):
    assert redact_uri(url) == expected_url
    marked_url = expected_url + "?[redacted]" * ("sig=" in url)
    expected_text = f"cannot open {marked_url!r}: 404"
    assert redact_text(f"cannot open {url!r}: 404") == expected_text
    assert redact_text(expected_text) == expected_text
    assert "SECRET" not in redact_input_id(url)


@pytest.mark.parametrize("template", URLS)
def test_error_of_a_fetch_has_no_credential(start_http_server, template):
    endpoint = start_http_server(lambda request: request.send_body(b"", 404))
    url = template.replace("http://HOST", endpoint).replace("HOST", endpoint.partition("//")[2])

    with closing(Fetcher(MIB)) as fetcher:
        (error,) = fetch_all(fetcher, [url])
    with pytest.raises(Exception, match="cannot read") as failure:
        open_object(url)

    assert "SECRET" not in f"{error} {failure.value}"


@pytest.mark.parametrize(
    "text",
    [
        "is http://host/a down? Ask admin@host",
        "http://host:8080/@user/clip: failed for admin@host",
        "http://[::1]:80/a@b",
        "/clips/what?.mp4",
    ],
)
def test_text_without_a_credential_stays(text):
    assert redact_text(text) == text


def test_query_without_a_host_loses_its_signature():
    text = "Max retries exceeded with url: /a?id=1&sig={} (Caused by a timeout)"

    assert redact_text(text.format("SECRET")) == text.format("[redacted]")


def test_variable_that_ends_with_a_newline_is_redacted(monkeypatch):
    monkeypatch.setenv("HEADRACE_TOKEN", "cluster-secret\n")

    assert redact_text("got cluster-secret.") == "got [redacted]."


@pytest.mark.parametrize(
    "input_id",
    ["a &amp; <b class=HighlightedTitle2x>", "https://host/a?clip=summer-campaign-2026-final-cut"],
)
def test_id_without_a_credential_stays(input_id):
    assert redact_input_id(input_id) == input_id


def test_dashboard_entries_are_private(tmp_path):
    DashboardRegistry(str(tmp_path), "127.0.0.1:1").update_entries()

    paths = [tmp_path / "dashboards", *(tmp_path / "dashboards").iterdir()]
    assert [path.stat().st_mode & 0o777 for path in paths] == [0o700, 0o600]


@pytest.mark.slow
@pytest.mark.parametrize("command", ["run", "debug"])
def test_output_of_a_stage_reaches_the_terminal_escaped(tmp_path, command):
    (tmp_path / "pipeline.py").write_text(f"""
import subprocess, sys
import headrace as hr

def print_id(row):
    for _ in range(400):
        print(row["input_id"], file=sys.stderr)
    if {command == "run"}:
        subprocess.run(["sh", "-c", 'echo "$0 $AWS_SECRET_ACCESS_KEY" >&2', row["input_id"]])
    return {{}}

pipeline = hr.from_items(["\\x1b]0;title"]).map(print_id).write_delta("table")
""")
    options = ["--input", "\x1b]0;title"] if command == "debug" else ["--memory", "768MiB"]

    result = subprocess.run(
        [sys.executable, "-m", "headrace", command, "pipeline.py", *options],
        cwd=tmp_path,
        env=os.environ | {"AWS_SECRET_ACCESS_KEY": "dummy-secret"},
        capture_output=True,
        text=True,
        check=True,
    )

    assert "\\x1b]0;title" in result.stderr
    assert "\x1b" not in result.stderr and "dummy-secret" not in result.stderr


@pytest.mark.parametrize("target", ["a b?x:y=1&sig=SECRET", "a b.mp4?SECRET"])
def test_query_after_a_raw_space_is_redacted(target):
    assert "SECRET" not in redact_text(f"cannot read https://host/{target}")


@pytest.mark.parametrize("line_count", [1, 100])
@pytest.mark.parametrize("convert_text", [str, str.encode])
def test_stderr_of_a_subprocess_is_redacted_before_truncation(line_count, convert_text):
    stderr = f"http://host/a?token={'T' * 3000}&sig=SECRET: invalid data\n" * line_count
    error = subprocess.CalledProcessError(1, "ffmpeg", stderr=convert_text(stderr))

    lines = read_subprocess_stderr(error, "").splitlines()
    assert set(lines) == {"http://host/a?[redacted]: invalid data"}
