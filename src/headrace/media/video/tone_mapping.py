"""Conversion of HDR pixels (ITU-R BT.2100, PQ or HLG) to sRGB."""

import functools

import numpy as np
from av.video.reformatter import ColorPrimaries, ColorTrc
from numpy.typing import NDArray

HDR_TRANSFERS = (ColorTrc.SMPTE2084, ColorTrc.ARIB_STD_B67)

# A conversion has temporary arrays of about 40 bytes per pixel.
_STRIP_PIXELS = 1 << 15
_REFERENCE_WHITE_NITS = 203
# Linear light indexes a table of 65536 entries, in which reference white has this index.
_REFERENCE_WHITE_INDEX = 4096
_BT2020_TO_BT709 = np.array(
    [[1.6605, -0.5876, -0.0728], [-0.1246, 1.1329, -0.0083], [-0.0182, -0.1006, 1.1187]], np.float32
)
_DISPLAY_P3_TO_BT709 = np.array(
    [[1.2249, -0.2249, 0], [-0.0421, 1.0421, 0], [-0.0196, -0.0786, 1.0983]], np.float32
)


def map_to_srgb(pixels: NDArray[np.uint16], transfer: int, primaries: int) -> NDArray[np.uint8]:
    """Convert full-range RGB `pixels` whose `transfer` is one of `HDR_TRANSFERS`.

    Untagged `primaries` are those of BT.2020.
    """
    result = np.empty(pixels.shape, np.uint8)
    row_count = max(1, _STRIP_PIXELS // pixels.shape[1])
    for start in range(0, len(pixels), row_count):
        strip = slice(start, start + row_count)
        result[strip] = _map_strip(pixels[strip], transfer, primaries)
    return result


def _map_strip(pixels: NDArray[np.uint16], transfer: int, primaries: int) -> NDArray[np.uint8]:
    light = _build_light_table(transfer).take(pixels)
    if primaries == ColorPrimaries.SMPTE432:
        light = light @ _DISPLAY_P3_TO_BT709.T
    elif primaries != ColorPrimaries.BT709:
        light = light @ _BT2020_TO_BT709.T
    return _build_srgb_table().take(light.astype(np.intp), mode="clip")


@functools.cache
def _build_light_table(transfer: int) -> NDArray[np.float32]:
    signal = np.linspace(0, 1, 65536)
    if transfer == ColorTrc.SMPTE2084:
        root = signal ** (1 / 78.84375)
        ratio = np.maximum(root - 0.8359375, 0) / (18.8515625 - 18.6875 * root)
        nits = 10_000 * ratio ** (16384 / 2610)
    else:
        highlights = (np.exp((signal - 0.55991073) / 0.17883277) + 0.28466892) / 12
        # The system gamma of a 1000-nit display, applied per channel instead of to luminance.
        nits = 1000 * np.where(signal <= 0.5, signal**2 / 3, highlights) ** 1.2
    return np.asarray(nits / _REFERENCE_WHITE_NITS * _REFERENCE_WHITE_INDEX, np.float32)


@functools.cache
def _build_srgb_table() -> NDArray[np.uint8]:
    light = np.arange(65536) / _REFERENCE_WHITE_INDEX
    # Light up to half of reference white is unchanged. The rest approaches 1 with the same slope.
    is_highlight = light > 0.5
    light[is_highlight] = 1 - 0.25 / light[is_highlight]
    signal = np.where(light <= 0.0031308, 12.92 * light, 1.055 * light ** (1 / 2.4) - 0.055)
    return np.asarray(np.round(255 * signal), np.uint8)
