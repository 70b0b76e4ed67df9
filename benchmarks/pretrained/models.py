"""Pretrained models as `map_batches` stages. Each returns one vector per row as "result"."""

import numpy as np

SAMPLE_RATE = 16_000
WINDOW_S = 30
# The recordings have no speech, so the model is made to generate a typical number of tokens.
_TOKEN_COUNT = 48


class ImageEmbedder:
    def __init__(self) -> None:
        from transformers import AutoModel

        self._model = AutoModel.from_pretrained("facebook/dinov2-small").requires_grad_(False)

    def __call__(self, batch: dict) -> dict:
        return {"result": self._model(_convert_images(batch["image"])).pooler_output.numpy()}


class ObjectDetector:
    def __init__(self) -> None:
        from transformers import AutoModelForObjectDetection

        model = AutoModelForObjectDetection.from_pretrained("facebook/detr-resnet-50")
        self._model = model.requires_grad_(False)

    def __call__(self, batch: dict) -> dict:
        boxes = self._model(_convert_images(batch["image"])).pred_boxes
        return {"result": boxes.flatten(1).numpy()}


class Transcriber:
    def __init__(self) -> None:
        from transformers import WhisperFeatureExtractor, WhisperForConditionalGeneration

        self._extractor = WhisperFeatureExtractor.from_pretrained("openai/whisper-tiny")
        self._model = WhisperForConditionalGeneration.from_pretrained("openai/whisper-tiny")

    def __call__(self, batch: dict) -> dict:
        inputs = self._extractor(
            list(batch["samples"]), sampling_rate=SAMPLE_RATE, return_tensors="pt"
        )
        tokens = self._model.generate(
            inputs.input_features,
            language="en",
            min_new_tokens=_TOKEN_COUNT,
            max_new_tokens=_TOKEN_COUNT,
            force_unique_generate_call=True,
        )
        return {"result": tokens.numpy()}


def _convert_images(images: np.ndarray):
    import torch

    return torch.from_numpy((images - np.float32(115)) / 58).permute(0, 3, 1, 2)
