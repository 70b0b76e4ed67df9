"""Two embeddings of each frame, a transcript and a row of metadata, for each video under ./videos.

One download and one video decode feed all four tables. A model that is added or changed later runs
alone: see docs/guide/several-models.md.

Usage: pip install torch transformers && headrace run examples/several_models.py
"""

import numpy as np

import headrace as hr

MEAN, STD = np.float32([0.485, 0.456, 0.406]), np.float32([0.229, 0.224, 0.225])
SAMPLE_RATE = 16_000


class Embedder:
    def __init__(self, model_name):
        from transformers import AutoModel

        self.model = AutoModel.from_pretrained(model_name).eval()

    def __call__(self, batch):
        import torch

        pixels = torch.from_numpy((batch["frame"] / np.float32(255) - MEAN) / STD)
        with torch.inference_mode():
            embeddings = self.model(pixels.permute(0, 3, 1, 2)).pooler_output.flatten(1)
        return {"timestamp_s": batch["timestamp_s"], "embedding": embeddings.numpy()}


class Transcriber:
    def __init__(self, model_name):
        from transformers import WhisperForConditionalGeneration, WhisperProcessor

        self.processor = WhisperProcessor.from_pretrained(model_name)
        self.model = WhisperForConditionalGeneration.from_pretrained(model_name).eval()

    def __call__(self, batch):
        """The processor pads the windows, whose lengths differ."""
        windows = list(batch["samples"])
        inputs = self.processor(windows, sampling_rate=SAMPLE_RATE, return_tensors="pt")
        tokens = self.model.generate(inputs.input_features, language="en", task="transcribe")
        texts = self.processor.batch_decode(tokens, skip_special_tokens=True)
        return {"timestamp_s": batch["timestamp_s"], "text": [text.strip() for text in texts]}


clips = hr.read_files("videos").fetch()
frames = clips.decode_video(fps=2, size=(224, 224))
audio = clips.decode_audio(SAMPLE_RATE, window_s=30, if_missing="skip")

dino = frames.map_batches(Embedder, fn_constructor_args=["facebook/dinov2-small"], name="dino")
resnet = frames.map_batches(Embedder, fn_constructor_args=["microsoft/resnet-50"], name="resnet")
speech = audio.map_batches(
    Transcriber, fn_constructor_args=["openai/whisper-tiny"], ragged_columns=["samples"]
)

pipeline = hr.combine(
    dino.write_delta("tables/dino"),
    resnet.write_delta("tables/resnet"),
    speech.write_delta("tables/speech"),
    clips.probe_media().write_delta("tables/metadata"),
)
