import os
import pty
import re
import signal
import subprocess

import psutil

from tests.support.commands import HEADRACE_COMMAND, build_environment, run_headrace


def test_interrupted_demo_leaves_no_process_and_resumes(tmp_path):
    arguments = ("demo", "--clips=60", "--workers=1")
    controller_fd, terminal_fd = pty.openpty()
    with subprocess.Popen(
        [*HEADRACE_COMMAND, *arguments],
        cwd=tmp_path,
        env=build_environment(TERM="xterm"),
        stderr=terminal_fd,
    ) as process:
        os.close(terminal_fd)
        try:
            display = b""
            while not re.search(rb"[1-9]\d* committed.*Memory.*embed", display, re.DOTALL):
                display += os.read(controller_fd, 65536)
            descendants = psutil.Process(process.pid).children(recursive=True)
        finally:
            process.send_signal(signal.SIGINT)
    os.close(controller_fd)
    assert process.returncode == 130
    _, remaining = psutil.wait_procs(descendants, timeout=2)
    assert [child for child in remaining if child.status() != psutil.STATUS_ZOMBIE] == []

    output = run_headrace(tmp_path, *arguments).stdout

    assert re.search(r"[1-9]\d* skipped", output)
    assert "Verified: 60 inputs" in output
    assert "Every embedding equals" in output


def test_demo_detects_wrong_embeddings(tmp_path):
    run_headrace(tmp_path, "demo", "--clips=1", "--workers=1")
    clip_directory = tmp_path / "headrace-demo" / "synthetic-clips"
    (clip_directory / "clip-00001.bin").hardlink_to(clip_directory / "clip-00000.bin")

    result = run_headrace(tmp_path, "demo", "--clips=2", "--workers=1", expected_code=1)

    assert "the embeddings of clip-00001 differ" in result.stderr
