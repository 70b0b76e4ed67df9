"""An HTTP service that echoes its path, fails on demand and records its calls in flight."""

import asyncio
import random
from pathlib import Path

from aiohttp import web

from benchmarks.promise_check.events import append_event
from benchmarks.promise_check.stages import OUTAGE_FILE_NAME

URL_VARIABLE = "PROMISE_CHECK_SERVICE_URL"
# While a file of this name is in the record directory, half of the calls are rejected.
THROTTLE_FILE_NAME = "throttle"
MAX_CONCURRENCY = 60
_CALL_S = 0.05


def run_service(record_directory: Path, port: int) -> None:
    record_path = record_directory / "service.jsonl"
    call_count = 0

    async def handle_call(request: web.Request) -> web.Response:
        nonlocal call_count
        call_count += 1
        try:
            if call_count >= MAX_CONCURRENCY - 1:
                append_event(record_path, "concurrency", call_count=call_count, peer=request.remote)
            await asyncio.sleep(_CALL_S)
        finally:
            call_count -= 1
        has_outage = (record_directory / OUTAGE_FILE_NAME).exists()
        is_throttled = (record_directory / THROTTLE_FILE_NAME).exists() and random.random() < 0.5
        if has_outage or is_throttled:
            append_event(record_path, "rejected")
            return web.Response(status=503 if has_outage else 429)
        return web.Response(text=request.match_info["value"])

    application = web.Application()
    application.router.add_get("/{value}", handle_call)
    # A call ends when its caller disconnects.
    web.run_app(application, port=port, handler_cancellation=True, print=None)
