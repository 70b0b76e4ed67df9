"""A job keeps the manifest files of its submission, or notices that they have changed."""

from contextlib import closing

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from headrace.errors import ManifestError
from headrace.protocol.messages.source import ManifestSource
from headrace.sources import pinning
from headrace.sources.manifest import open_manifest
from headrace.sources.manifest_files import pin_manifest


def write_manifest(path, input_ids):
    path.parent.mkdir(exist_ok=True)
    if path.suffix == ".csv":
        path.write_text("\n".join(["uri", *input_ids]))
    else:
        pq.write_table(pa.table({"uri": input_ids}), path)


def read_manifest(source, directory):
    with closing(open_manifest(source, directory)) as manifest:
        return manifest.fingerprint, pa.chunked_array(manifest.iterate_ids()).to_pylist()


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
@pytest.mark.parametrize("is_copied", [True, False])
def test_pinned_manifest_keeps_its_rows_or_is_refused(tmp_path, monkeypatch, suffix, is_copied):
    if not is_copied:
        monkeypatch.setattr(pinning, "MAX_PINNED_BYTES", 1)
    path = tmp_path / "week=1" / f"a{suffix}"
    write_manifest(path, ["one.mp4", "two.mp4"])
    source = ManifestSource([f"{tmp_path}/*/*{suffix}"])
    pinned_source = replace(source, pinned_files=pin_manifest(source))
    expected = read_manifest(source, tmp_path)
    write_manifest(path.with_stem("b"), ["three.mp4"])
    assert read_manifest(pinned_source, tmp_path) == expected

    write_manifest(path, ["four.mp4"])

    if is_copied:
        assert read_manifest(pinned_source, tmp_path) == expected
    else:
        with pytest.raises(ManifestError, match="has changed since the job was submitted"):
            read_manifest(pinned_source, tmp_path)
