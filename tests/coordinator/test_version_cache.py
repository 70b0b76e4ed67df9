from contextlib import closing

from pyroaring import BitMap

from headrace.coordinator.commit.versions import VersionCache
from headrace.sources.manifest import open_manifest
from tests.support.manifests import write_parquet_manifest


def test_versions_are_those_of_the_manifest_whether_loaded_or_not(tmp_path):
    source = write_parquet_manifest(tmp_path / "m.parquet", list(map(str, range(10_000))))
    with closing(open_manifest(source, tmp_path)) as manifest:
        cache = VersionCache(manifest)
        cache.load_versions(BitMap(range(4000, 9000)))

        for positions in map(BitMap, [range(0, 10_000, 7), [], range(3000, 10_000), [4096]]):
            assert cache.take_versions(positions) == manifest.read_versions(positions).tolist()
