"""The level and the dominant frequency of each non-silent second of each file under ./audio.

Usage: headrace run examples/audio_levels.py
"""

import numpy as np

import headrace as hr

SAMPLE_RATE = 16_000
SILENCE_RMS = 0.001


def measure_window(row):
    samples = row["samples"]
    peak_index = np.abs(np.fft.rfft(samples)).argmax()
    return {
        "timestamp_s": row["timestamp_s"],
        "rms": np.sqrt(np.mean(samples**2)),
        "frequency_hz": peak_index * SAMPLE_RATE / len(samples),
    }


def is_audible(row):
    return row["rms"] > SILENCE_RMS


pipeline = (
    hr.read_files("audio")
    .fetch()
    .decode_audio(sample_rate=SAMPLE_RATE, window_s=1)
    .map(measure_window)
    .filter(is_audible)
    .write_delta("audio-levels")
)
