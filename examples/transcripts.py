"""The text of every 30 seconds of each recording under ./audio, by Whisper on CPU.

Usage: pip install torch transformers && headrace run examples/transcripts.py
"""

import numpy as np

import headrace as hr

MODEL_NAME = "openai/whisper-tiny"
SAMPLE_RATE = 16_000
WINDOW_S = 30


def pad_window(row):
    """Rows of one shape share a batch, so the short last window of a recording is padded."""
    padding = WINDOW_S * SAMPLE_RATE - len(row["samples"])
    return {"timestamp_s": row["timestamp_s"], "samples": np.pad(row["samples"], (0, padding))}


class Transcriber:
    def __init__(self):
        from transformers import WhisperForConditionalGeneration, WhisperProcessor

        self.processor = WhisperProcessor.from_pretrained(MODEL_NAME)
        self.model = WhisperForConditionalGeneration.from_pretrained(MODEL_NAME).eval()

    def __call__(self, batch):
        inputs = self.processor(batch["samples"], sampling_rate=SAMPLE_RATE, return_tensors="pt")
        tokens = self.model.generate(inputs.input_features, language="en", task="transcribe")
        texts = self.processor.batch_decode(tokens, skip_special_tokens=True)
        return {"timestamp_s": batch["timestamp_s"], "text": [text.strip() for text in texts]}


pipeline = (
    hr.read_files("audio")
    .fetch(mode="file")
    .decode_audio(sample_rate=SAMPLE_RATE, window_s=WINDOW_S)
    .map(pad_window)
    .map_batches(Transcriber)
    .write_delta("transcripts")
)
