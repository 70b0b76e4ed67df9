import pytest

from headrace.batch.layout import decode_records, encode_record
from headrace.executor.state_checks.isolation import isolate_row


def test_row_holds_only_the_elements_of_a_tensor_view():
    torch = pytest.importorskip("torch")
    clip = torch.arange(100_000).reshape(1000, 100)

    encoded = encode_record({"frames": [clip[3]]})
    (decoded,) = decode_records(memoryview(encoded.head), copy=True)
    isolated = isolate_row({"frame": clip[3]})["frame"]

    assert decoded["frames"][0].tolist() == isolated.tolist() == clip[3].tolist()
    assert encoded.size_bytes < 2000 and isolated.untyped_storage().nbytes() == 800
