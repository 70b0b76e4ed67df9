"""The tree along which workers pass on a job's modules."""

import asyncio
import secrets
from collections import Counter
from contextlib import closing

from headrace.protocol.transport.endpoints import listen
from headrace.protocol.transport.module_relay import (
    BURST_S,
    FAN_OUT,
    MIN_RELAYED_BYTES,
    GetModules,
    ModuleCache,
    RelayTree,
)
from headrace.protocol.transport.security import Security


def test_no_source_sends_more_than_a_few_copies_and_each_precedes_its_receivers():
    tree = RelayTree(bytes(MIN_RELAYED_BYTES))

    sources = [tree.assign_source(str(index), 100.0) for index in range(300)]

    assert max(Counter(sources).values()) == FAN_OUT
    assert all(source is None or int(source) < index for index, source in enumerate(sources))
    assert tree.assign_source("late", 101.0 + BURST_S) is None


def test_archive_comes_from_a_source_once_that_has_it():
    security, archive = Security("token"), secrets.token_bytes(MIN_RELAYED_BYTES)

    class Source:
        def __init__(self):
            self.cache = ModuleCache(security)

        def handle_message(self, connection, request):
            self.cache.serve_request(connection, request)
            asyncio.get_running_loop().call_later(0.05, self.cache.resolve_archive, "job", archive)

        def handle_close(self, connection):
            pass

    async def fetch_archive():
        dead = await listen("127.0.0.1:0", security, GetModules, Source())
        with closing(await listen("127.0.0.1:0", security, GetModules, Source())) as live:
            dead.close()
            cache = ModuleCache(security)
            assert not await cache.fetch_archive("job", dead.address, dead.address)
            assert await cache.fetch_archive("job", live.address, dead.address)
            return cache.resolve_archive("job", b"")

    assert asyncio.run(fetch_archive()) == archive
