"""Writes RELEASE.tar.gz: a `--state` with each job of pipeline.py, and tables with half its rows.

Usage, with the Python of that release: python save_jobs.py RELEASE JOB_COUNT
"""

import hashlib
import io
import os
import runpy
import secrets
import shutil
import socket
import subprocess
import sys
import tarfile
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pyarrow as pa
from deltalake import write_deltalake

SOURCE_DIRECTORY = Path(__file__).resolve().parent
MEDIA_SOURCES = {
    "mkv": "color=red:size=16x16:rate=4:duration=1",
    "wav": "anullsrc=sample_rate=4000:channel_layout=mono:duration=1",
    "png": "color=red:size=16x16:rate=1:duration=1",
}


def write_inputs(directory):
    directory.mkdir(parents=True)
    lines = ["id,uri,count,sum\n"]
    for name, count in (("a", 2), ("b", 4)):
        for suffix, source in MEDIA_SOURCES.items():
            path = directory / f"{name}.{suffix}"
            subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", source, path], check=True)
        with tarfile.open(directory / f"{name}.tar", "w") as shard:
            (member := tarfile.TarInfo(f"{name}.txt")).size = count
            shard.addfile(member, io.BytesIO(bytes(count)))
        lines.append(
            f"{name},{name}.png,{count},md5:{hashlib.md5(path.read_bytes()).hexdigest()}\n"
        )
    (directory / "manifest.csv").write_text("".join(lines))
    columns = {"id": ["a", "b"], "uri": ["a", "b"], "count": [2, 4]}
    write_deltalake(directory / "delta", pa.table(columns))


def save_jobs(job_count):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    os.environ.update(HEADRACE_TOKEN=secrets.token_hex(16), HEADRACE_ADDRESS=address)
    os.environ["JOB"] = "manifest"
    names = list(runpy.run_path("pipeline.py")["BUILDERS"])[:job_count]
    command = [sys.executable, "-m", "headrace"]

    def start_process(cleanup, *arguments):
        cleanup.callback(cleanup.enter_context(subprocess.Popen([*command, *arguments])).terminate)

    def submit_job(name, *options):
        os.environ["JOB"] = name
        subprocess.run([*command, "run", "pipeline.py", *options], check=True)

    with ExitStack() as coordinator:
        start_process(coordinator, "coordinator", f"--listen={address}", "--state=data/state")
        with ExitStack() as worker:
            start_process(worker, "worker", f"--coordinator={address}", "--memory=1GiB", "--cpus=1")
            for name in names:  # Other jobs read the table of the first.
                submit_job(name, *["--limit=1"] * (name != names[0]))
        for name in names:
            submit_job(name, "--detach")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        sys.path[0] = directory
        for file_name in ("pipeline.py", "released_state.py"):
            shutil.copy(SOURCE_DIRECTORY / file_name, file_name)
        write_inputs(Path("data/inputs"))
        Path("data/files").mkdir()
        save_jobs(int(sys.argv[2]))
        with tarfile.open(SOURCE_DIRECTORY / f"{sys.argv[1]}.tar.gz", "w:gz") as archive:
            archive.add("data")
