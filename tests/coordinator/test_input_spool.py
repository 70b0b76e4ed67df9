from contextlib import closing

from pyroaring import BitMap

import headrace as hr
from headrace.coordinator.commit import input_spool
from headrace.protocol.messages.rewrite import ReplacementGroup
from headrace.sources.manifest import open_manifest


def test_spool_returns_the_records_and_versions_of_the_manifest(tmp_path, monkeypatch):
    monkeypatch.setattr(input_spool, "MIN_SPOOLED_INPUT_COUNT", 0)
    source = hr.from_items([{"index": index} for index in range(3000)]).source
    manifest = open_manifest(source, tmp_path)
    positions = BitMap(range(0, 3000, 7))
    expected_records = manifest.read_inputs(positions)

    with closing(input_spool.InputSpool(manifest, tmp_path)) as spool:
        spool.copy_scattered_inputs(
            [ReplacementGroup(BitMap(range(i, 3000, 10)), 1) for i in range(6)]
        )

        assert spool.read_inputs(positions) == expected_records
        assert list(spool.read_versions(positions)) == list(manifest.read_versions(positions))
        manifest.close()
        assert spool.read_inputs(BitMap([0, 14])) == expected_records[:3:2]
