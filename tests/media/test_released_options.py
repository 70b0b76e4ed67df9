"""A job in `--state` holds its decoders as pickles, which a later release must restore."""

import copyreg
import pickle

import pytest

from headrace.media.audio import AudioDecoder
from headrace.media.image import ImageDecoder
from headrace.media.video import VideoDecoder


class ReleasedDecoder:
    """Is pickled as an instance of `decoder_type` with the attributes in `state`."""

    def __init__(self, decoder_type, state):
        self.decoder_type, self.state = decoder_type, state

    def __reduce__(self):
        return copyreg._reconstructor, (self.decoder_type, object, None), self.state


@pytest.mark.parametrize(
    ("expected", "state"),
    [
        (VideoDecoder(2, (8, 6)), {"_fps": 2, "_size": (8, 6)}),
        (ImageDecoder((8, 6)), {"_size": (8, 6)}),
        (AudioDecoder(8000, 0.25), {"_sample_rate": 8000, "_window_length": 2000}),
    ],
)
def test_decoder_of_state_version_1_keeps_its_options(expected, state):
    decoder = pickle.loads(pickle.dumps(ReleasedDecoder(type(expected), state)))

    assert repr(decoder) == repr(expected)
