"""Tables of earlier releases accept unchanged subclasses of decoders, beside a library setting."""

import json
import runpy
from pathlib import Path

import pytest

from headrace.protocol.fingerprint_components import list_changed_components

PROGRAM = """
import decimal
import headrace as hr
from headrace.media.audio import AudioDecoder
from headrace.media.image import ImageDecoder
from headrace.media.video import VideoDecoder

class Audio(AudioDecoder):
    def __call__(self, row):
        return list(super().__call__(row))[:1]

class Image(ImageDecoder):
    def __call__(self, row):
        return super().__call__(row)

class Video(VideoDecoder):
    def __call__(self, row):
        return list(super().__call__(row))[:1]

def get_fingerprints(**audio_options):
    rows = hr.from_items([1]).flat_map(Audio(8000, **audio_options)).map(Image()).flat_map(Video(2))
    with decimal.localcontext(prec=3):
        return [stage.fingerprint for stage in rows.write_delta("/t").build_job_spec().stages[:3]]
"""
# By release: what it computes for PROGRAM.
RELEASED_FINGERPRINTS = json.loads(
    Path(__file__).with_name("released_decoder_fingerprints.json").read_text()
)


def list_changes(directory, release, **options):
    (path := directory / "prog.py").write_text(PROGRAM)
    fingerprints = runpy.run_path(str(path))["get_fingerprints"](**options)
    return list(map(list_changed_components, RELEASED_FINGERPRINTS[release], fingerprints))


@pytest.mark.parametrize("release", RELEASED_FINGERPRINTS)
def test_unchanged_program_matches(tmp_path, release):
    assert list_changes(tmp_path, release) == [[], [], []]


@pytest.mark.parametrize("release", RELEASED_FINGERPRINTS)
def test_added_option_counts_if_it_differs_from_its_default(tmp_path, release):
    changes = list_changes(tmp_path, release, if_missing="skip")

    assert list(map(bool, changes)) == [True, False, False]
