"""Run light workers in this process until SIGINT, and then write their logs as JSON."""

import argparse
import asyncio
import gc
import json
import os
import resource
import signal
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import uvloop

from benchmarks.scale.light.worker import LightWorker
from headrace.protocol.transport.security import Security

_UPLOAD_THREAD_COUNT = 16


def exit_on_error(_: object, context: dict) -> None:
    traceback.print_exception(context.get("exception") or RuntimeError(context["message"]))
    os._exit(1)


async def run_workers(
    addresses: list[str], worker_count: int, log_path: Path, has_noise: bool
) -> None:
    loop, interrupted = asyncio.get_running_loop(), asyncio.Event()
    loop.add_signal_handler(signal.SIGINT, interrupted.set)
    loop.set_exception_handler(exit_on_error)
    loop.set_default_executor(ThreadPoolExecutor(_UPLOAD_THREAD_COUNT))
    security = Security.from_environment()
    workers = [LightWorker(addresses, security, has_noise=has_noise) for _ in range(worker_count)]
    tasks = [asyncio.create_task(worker.follow_coordinator()) for worker in workers]
    tasks.append(asyncio.create_task(interrupted.wait()))
    done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    done.pop().result()
    log_path.write_text(json.dumps([vars(worker.log) for worker in workers]))
    os._exit(0)  # An upload may be retrying.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("addresses", metavar="HOST:PORT,...")
    parser.add_argument("worker_count", type=int)
    parser.add_argument("log_path", type=Path)
    parser.add_argument("--noise", action="store_true")
    options = parser.parse_args()
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    gc.freeze()
    gc.set_threshold(100_000)
    uvloop.run(
        run_workers(
            options.addresses.split(","), options.worker_count, options.log_path, options.noise
        )
    )


if __name__ == "__main__":
    main()
