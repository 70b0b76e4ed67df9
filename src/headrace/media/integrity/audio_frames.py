"""The frame chains of MP3, ADTS (raw AAC) and AC-3 files, which need not declare their length."""

import io
from typing import BinaryIO

from headrace.media.integrity.elements import build_corruption_error, iterate_elements

# The sync word and the layer.
_ADTS_SYNC, _MP3_SYNC = 0xFFF0, 0xFFE2
_TRAILING_TAGS = (b"APETAGEX", b"LYRICSBEGIN")
_ID3V1_BYTES = 128
_ID3V2_HEADER_BYTES = 10
# Layer III bit rates in kbit/s, by index (ISO/IEC 11172-3 and 13818-3). 0 stands for unknown.
_MPEG1_BIT_RATES = (0, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 0)
_MPEG2_BIT_RATES = (0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160, 0)
_MPEG1_SAMPLE_RATES = (44_100, 48_000, 32_000)
_MPEG1, _MPEG2_5 = 3, 0
_AC3_SYNC = b"\x0b\x77"
_AC3_BIT_RATES = (*_MPEG1_BIT_RATES[1:-1], 384, 448, 512, 576, 640)
_AC3_SAMPLE_RATES = (48_000, 44_100, 32_000)
_MAX_AC3_VERSION = 10


def check_audio_frames(file: BinaryIO) -> None:
    """Raise `MediaError` if a frame is partial, or is followed by neither a frame nor a tag."""
    follows_frame = False
    for offset, header in iterate_elements(file, file.seek(0, io.SEEK_END), _get_element_size):
        if follows_frame and not (_get_element_size(header) or header.startswith(_TRAILING_TAGS)):
            raise build_corruption_error(offset, "invalid frame header")
        follows_frame = header.startswith(b"\xff")


def _get_element_size(header: bytes) -> int | None:
    if int.from_bytes(header[:2]) & 0xFFF6 == _ADTS_SYNC:
        return int.from_bytes(header[3:6]) >> 5 & 0x1FFF
    if int.from_bytes(header[:2]) & 0xFFE6 == _MP3_SYNC:
        return _get_mp3_frame_size(int.from_bytes(header[:4].ljust(4)))
    if header.startswith(_AC3_SYNC):
        return _get_ac3_frame_size(header.ljust(6))
    if header.startswith(b"ID3"):
        size_bytes = sum(byte << 7 * index for index, byte in enumerate(reversed(header[6:10])))
        has_footer = int.from_bytes(header[5:6]) & 0x10
        return size_bytes + _ID3V2_HEADER_BYTES * (2 if has_footer else 1)
    return _ID3V1_BYTES if header.startswith(b"TAG") else None


def _get_mp3_frame_size(header: int) -> int | None:
    version, rate_index, padding_bytes = header >> 19 & 3, header >> 10 & 3, header >> 9 & 1
    bit_rate = (_MPEG1_BIT_RATES if version == _MPEG1 else _MPEG2_BIT_RATES)[header >> 12 & 15]
    if not bit_rate or rate_index == len(_MPEG1_SAMPLE_RATES):
        return None
    # A frame lasts as long as 1,152 samples at the MPEG-1 rate, and twice as long in MPEG-2.5.
    sample_count = 2304 if version == _MPEG2_5 else 1152
    return sample_count * bit_rate * 1000 // (8 * _MPEG1_SAMPLE_RATES[rate_index]) + padding_bytes


def _get_ac3_frame_size(header: bytes) -> int | None:
    """A frame has 1,536 samples and consists of 16-bit words (ATSC A/52)."""
    if header[5] >> 3 > _MAX_AC3_VERSION:  # E-AC-3 declares the word count.
        return 2 * ((int.from_bytes(header[2:4]) & 0x7FF) + 1)
    rate_index, bit_rate_index = header[4] >> 6, header[4] >> 1 & 0x1F
    if rate_index >= len(_AC3_SAMPLE_RATES) or bit_rate_index >= len(_AC3_BIT_RATES):
        return None
    word_count, remainder = divmod(
        1536 * 1000 * _AC3_BIT_RATES[bit_rate_index], 16 * _AC3_SAMPLE_RATES[rate_index]
    )
    return 2 * (word_count + (header[4] & 1 if remainder else 0))
