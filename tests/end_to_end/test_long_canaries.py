"""An invalid input in a job whose committed inputs are all long."""

import pytest

import headrace as hr
from tests.support.media_files import build_noise, build_tone, encode_audio, encode_video
from tests.support.split_stages import count_up, split_range

pytestmark = pytest.mark.slow

ROW_COUNT = 2000


def count_calls_per_row(source, directory):
    """Run a job whose input "invalid" raises in a `map`, and return its calls per stored row."""

    def check_row(row):
        if row["input_id"] == "invalid":
            raise ValueError("the row is invalid")
        with (directory / "calls").open("a") as file:
            file.write("x")
        return {}

    pipeline = source.map(check_row).write_delta(directory / "table", max_error_rate=0.9)
    with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
        status = cluster.client.submit(pipeline).wait(120)
    assert [entry.input_id for entry in status.recent_errors] == ["invalid"]
    return (directory / "calls").stat().st_size / status.row_count


def test_invalid_input_does_not_repeat_a_whole_committed_input(tmp_path):
    def count_rows(row):
        return ({"input_id": row["input_id"], **output} for output in count_up(row))

    items = [
        {"input_id": "valid", "start": 0, "stop": ROW_COUNT},
        {"input_id": "invalid", "start": -1, "stop": 0},
    ]
    source = hr.from_items(items).flat_map(count_rows, split=split_range)

    assert count_calls_per_row(source, tmp_path) < 2


@pytest.mark.parametrize("container_format", ["mp4", "mpegts", "wav"])
def test_canary_of_a_decoder_is_not_decoded_whole(tmp_path, container_format):
    path = tmp_path / "recording"
    source = hr.from_items([{"input_id": key, "uri": str(path)} for key in ("valid", "invalid")])
    if container_format == "wav":
        path.write_bytes(encode_audio(build_tone(100, 8000), 8000))
        source = source.fetch().decode_audio(window_s=0.1)
    else:
        options = {"container_format": container_format, "codec_attributes": {"gop_size": 10}}
        path.write_bytes(encode_video(build_noise(1000), **options))
        source = source.fetch().decode_video()

    assert count_calls_per_row(source, tmp_path) < 2
