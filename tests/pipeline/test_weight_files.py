"""New weights in a model file change the fingerprint, and a copy or a data file does not."""

import collections
import json
import pickle
import sys
import types
import zipfile
from unittest import mock

import pytest

import headrace as hr
from headrace.errors import TableError
from headrace.table.commit.pipelines import PipelineFingerprint, list_changed_parts, select_revision
from tests.support.table_jobs import commit_positions, start_job


def write_tensor(path, key, data, comment=""):
    if path.suffix == ".safetensors":
        header = json.dumps({"__metadata__": comment, key: {"data_offsets": [0, len(data)]}})
        path.write_bytes(len(header).to_bytes(8, "little") + header.encode() + data)
    elif path.suffix == ".onnx":
        path.write_bytes(data)
    else:
        with zipfile.ZipFile(path, "w") as archive:
            archive.writestr(f"archive{comment}/data.pkl", key)
            archive.writestr(f"archive{comment}/data/0", data)


class Tensor:
    __module__ = "torch._tensor"


def dump_tensors(value, protocol):
    """Pickle `value` as `torch.save` does, with a global of torch for each `Tensor`."""
    module = types.SimpleNamespace(Tensor=Tensor)
    with mock.patch.dict(sys.modules, {"torch": module, "torch._tensor": module}):
        return pickle.dumps(value, protocol)


def compute_fingerprint(function):
    spec = hr.from_items([0]).map(function).write_delta("table").build_job_spec()
    return spec.stages[0].fingerprint


@pytest.mark.parametrize("name", ["encoder.pt", "encoder.onnx", "model.safetensors"])
def test_only_other_weights_change_the_fingerprint(tmp_path, name):
    onnx_path = str(tmp_path / "encoder.onnx")
    (tmp_path / "config.json").touch()

    def load_model(_row):
        return {"paths": [tmp_path / "encoder.pt", onnx_path]}

    fingerprints = [compute_fingerprint(load_model)]
    for data, comment in [(b"1", ""), (b"1", "saved again"), (b"2", "")]:
        write_tensor(tmp_path / name, "layer.weight", data, comment)
        fingerprints.append(compute_fingerprint(load_model))

    actual = [list_changed_parts(fingerprints[1], item) for item in fingerprints]
    assert actual == [[], [], [], [f"value of file {name}"]]


@pytest.mark.parametrize("name", ["week.pt", "week.safetensors"])
@pytest.mark.parametrize("is_scratch_file", [False, True])
def test_data_or_scratch_file_does_not_change_the_fingerprint(tmp_path, name, is_scratch_file):
    path = tmp_path / name
    function = (lambda row: row["x"].save(path)) if is_scratch_file else lambda _: {"path": path}

    fingerprints = []
    for data in (b"1", b"2"):
        write_tensor(path, "weight" if is_scratch_file else "clip", data)
        fingerprints.append(compute_fingerprint(function))
    path.write_bytes(b"damaged file")

    assert fingerprints == [compute_fingerprint(function)] * 2


def test_file_of_the_same_name_in_the_working_directory_is_ignored(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_tensor(tmp_path / "encoder.pt", "weight", b"1")
    directory = tmp_path / "release"

    assert "value of file encoder.pt" not in compute_fingerprint(lambda _: directory / "encoder.pt")


@pytest.mark.parametrize("protocol", [2, 4])
@pytest.mark.parametrize("key", ["weight", "fc.weight", "weightlifting", "heavyweight"])
def test_file_in_a_formatted_path_counts_only_with_a_key_named_weight(tmp_path, key, protocol):
    write_tensor(tmp_path / "encoder.pt", dump_tensors({key: Tensor()}, protocol), b"1")

    fingerprint = compute_fingerprint(lambda _: f"{tmp_path}/encoder.pt")

    assert ("value of file encoder.pt" in fingerprint) == (key in ("weight", "fc.weight"))


@pytest.mark.parametrize("on_change", ["keep", "reprocess"])
def test_superseded_revision_without_checksums_matches_no_later_weights(on_change):
    parts = [{}, {"value of file a.pt": "second"}, {"value of file a.pt": "third"}]
    *stored, pipeline = (PipelineFingerprint(["f"], "", [{"code": "0"} | item]) for item in parts)

    pipelines, revision = select_revision(stored, 1, pipeline, on_change)

    assert revision == 2 and 0 not in pipelines[2].kept_revisions


def test_return_to_the_code_of_a_revision_without_checksums_keeps_none_of_its_outputs():
    weights = {"value of file a.pt": "second"}
    parts = [{"code": "0"}, {"code": "1"} | weights, {"code": "0"} | weights]
    *stored, pipeline = (PipelineFingerprint(["f"], "", [item]) for item in parts)

    assert select_revision(stored, 1, pipeline, "keep")[0][2].kept_revisions == [1]


@pytest.mark.parametrize("protocol", [2, 4])
@pytest.mark.parametrize(
    ("value", "is_model"),
    [
        ({"columns": ["height", "weight"], "values": Tensor()}, False),
        ({"values": Tensor(), "clip": {"weight": 0.5}}, False),
        ({"bias": Tensor(), "norm": {"weight": None}, "linear": {"weight": Tensor()}}, True),
        ({"class": "torch.ao.nn.quantized", "weight": None, "packed": Tensor()}, True),
    ],
    ids=["text", "number", "memoized_key_and_tensor", "quantized_layer"],
)
def test_text_weight_counts_only_before_a_tensor(tmp_path, value, is_model, protocol):
    write_tensor(path := tmp_path / "week.pt", dump_tensors(value, protocol), b"1")

    assert ("value of file week.pt" in compute_fingerprint(lambda _: path)) == is_model


@pytest.mark.parametrize("key", ["weight", "fc.weight", "in_proj_weight", "heavyweight"])
def test_safetensors_key_counts_only_with_the_word_weight(tmp_path, key):
    write_tensor(path := tmp_path / "week.safetensors", key, b"1")

    fingerprint = compute_fingerprint(lambda _: path)

    assert ("value of file week.safetensors" in fingerprint) == (key != "heavyweight")


def encode_field(number, data):
    """Return a length-delimited protobuf field with under 16 KiB of `data`."""
    length = [len(data)] if len(data) < 128 else [len(data) & 127 | 128, len(data) >> 7]
    return bytes([number << 3 | 2, *length]) + data


@pytest.mark.parametrize("name", ["tensors.data", "x" * 200])
def test_external_data_of_an_onnx_model_changes_the_fingerprint(tmp_path, name):
    def encode_location(text):
        return encode_field(1, b"location") + encode_field(2, text.encode())

    graph = encode_field(7, encode_field(5, encode_field(13, encode_location(name))))
    metadata = encode_field(14, encode_location("London"))
    (path := tmp_path / "encoder.onnx").write_bytes(graph + metadata)

    fingerprints = [compute_fingerprint(lambda _: path)]
    for data in (b"1", b"1", b"2"):
        (tmp_path / name).write_bytes(data)
        fingerprints.append(compute_fingerprint(lambda _: path))

    actual = [list_changed_parts(fingerprints[1], item) for item in fingerprints]
    assert actual == [[], [], [], ["value of file encoder.onnx (external data)"]]


def test_job_of_a_client_without_the_model_file_keeps_the_stored_checksum(tmp_path):
    def run_job(position, parts):
        pipeline = PipelineFingerprint(["f"], "", [{"code": "0"} | parts])
        committer = start_job(tmp_path, job_id=f"job-{position}", pipeline=pipeline)
        commit_positions(committer, tmp_path, [position])
        committer.finish()

    run_job(0, {"value of file a.pt": "first"})
    run_job(1, {})

    with pytest.raises(TableError, match=r"differs in value of file a\.pt"):
        run_job(2, {"value of file a.pt": "second"})
    run_job(3, {"value of file a.pt": "first"})


@pytest.mark.parametrize("protocol", [2, 4])
@pytest.mark.parametrize("form", ["list", "dict", "tied", "numbers"])
def test_key_weight_counts_with_a_nested_or_tied_tensor(tmp_path, form, protocol):
    tensor = Tensor()
    values = {"list": [Tensor(), tensor], "dict": {"a": tensor}, "tied": tensor, "numbers": [1, 2]}
    data = dump_tensors({"embedding": tensor, "weight": values[form]}, protocol)
    write_tensor(path := tmp_path / "head.pt", data, b"1")

    assert ("value of file head.pt" in compute_fingerprint(lambda _: path)) == (form != "numbers")


@pytest.mark.parametrize("protocol", [2, 4])
@pytest.mark.parametrize("is_tied", [False, True])
def test_key_weight_counts_with_an_ordered_dict_or_a_tied_list(tmp_path, is_tied, protocol):
    tensors = [Tensor()]
    weight = tensors if is_tied else collections.OrderedDict(a=Tensor())
    data = dump_tensors({"encoder": tensors, "weight": weight}, protocol)
    write_tensor(path := tmp_path / "head.pt", data, b"1")

    assert "value of file head.pt" in compute_fingerprint(lambda _: path)


def test_keep_from_a_client_without_the_model_file_keeps_the_stored_checksum():
    parts = [{"value of file a.pt": "first"}, {}, {"value of file a.pt": "second"}]
    first, unchecked, second = (PipelineFingerprint(["f"], "", [{"code": "0"} | p]) for p in parts)

    pipelines, revision = select_revision([first], 0, unchecked, "keep")

    assert select_revision(pipelines, revision, first, "error") == (pipelines, revision)
    with pytest.raises(TableError, match=r"differs in value of file a\.pt"):
        select_revision(pipelines, revision, second, "error")
