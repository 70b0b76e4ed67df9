"""WebDataset shards of known content, and a server that counts the bytes that it sends."""

import io
import random
import re
import tarfile
import zlib

from tests.support.http_server import LoopbackServer


def build_shard(members, tar_format=tarfile.PAX_FORMAT, member_type=tarfile.REGTYPE):
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w", format=tar_format) as archive:
        for name, data in members.items():
            member = tarfile.TarInfo(name)
            member.size = len(data)
            member.type = tarfile.DIRTYPE if name.endswith("/") else member_type
            archive.addfile(member, io.BytesIO(data))
    return buffer.getvalue()


def draw_members(sample_count, max_bytes, seed=0):
    """Return the members of samples of uneven size, some of which need an extended header."""
    generator, members = random.Random(seed), {}
    for index in range(sample_count):
        key = "d" * (1 if index % 3 else 120) + f"/{index}"
        members[f"{key}.bin"] = generator.randbytes(generator.randrange(max_bytes))
        members[f"{key}.cls"] = str(index).encode()
    return members


def compute_checksums(members, shard_uri):
    """Return the CRC-32 of the member "bin" by input id."""
    return {
        f"{shard_uri}/{name.removesuffix('.bin')}": zlib.crc32(data)
        for name, data in members.items()
        if name.endswith(".bin")
    }


class RangeServer(LoopbackServer):
    """Serves `objects` by path. `requests` has the method and the path of each request."""

    def __init__(self, objects):
        super().__init__(self._serve_object)
        self.objects, self.requests = objects, []

    def _serve_object(self, request):
        self.requests.append((request.command, request.path))
        data = self.objects[request.path]
        headers = {"ETag": f'"{zlib.crc32(data)}"'}
        if match := re.fullmatch(r"bytes=(\d+)-(\d*)", request.headers.get("Range", "")):
            start, last = int(match[1]), min(int(match[2] or len(data)), len(data) - 1)
            headers["Content-Range"] = f"bytes {start}-{last}/{len(data)}"
            request.send_body(memoryview(data)[start : last + 1], 206, headers)
        else:
            request.send_body(data, headers=headers)
