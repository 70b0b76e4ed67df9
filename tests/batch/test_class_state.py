import pickle

from headrace.batch.class_state import ClassState
from headrace.batch.layout import decode_records, encode_record
from headrace.batch.pickler import pickle_value


def test_row_does_not_reset_the_attribute_that_a_constructor_has_set():
    class Detection:
        label = "unknown"

    encoded = encode_record({"detection": Detection()})
    with ClassState().record_classes():
        pickle.loads(pickle_value(Detection)).label = "cat"

    (row,) = decode_records(memoryview(encoded.head), copy=True)

    assert row["detection"].label == "cat"
