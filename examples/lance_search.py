"""Search the frames of the videos under ./videos by text or by image, with CLIP and Lance.

Usage: pip install torch transformers "headrace[lance,media]"
       headrace run examples/lance_search.py
       headrace export lance-search frames.lance --format lance
       python examples/lance_search.py frames.lance "a dog on a beach"
       python examples/lance_search.py frames.lance photo.jpg

After videos were added, changed or deleted, repeat the job and the export. Both do only the change.
"""

import os
import sys

import headrace as hr

MODEL_NAME = "openai/clip-vit-base-patch32"


class Clip:
    """Maps images and texts to one space, in which similar ones have a small cosine distance."""

    def __init__(self):
        from transformers import CLIPModel, CLIPProcessor

        self.model = CLIPModel.from_pretrained(MODEL_NAME).eval().requires_grad_(False)
        self.processor = CLIPProcessor.from_pretrained(MODEL_NAME)

    def __call__(self, batch):
        return {"timestamp_s": batch["timestamp_s"], "embedding": self.embed_images(batch["frame"])}

    def embed_images(self, images):
        inputs = self.processor(images=list(images), return_tensors="pt")
        return self.model.visual_projection(self.model.vision_model(**inputs).pooler_output).numpy()

    def embed_texts(self, texts):
        inputs = self.processor(text=texts, padding=True, truncation=True, return_tensors="pt")
        return self.model.text_projection(self.model.text_model(**inputs).pooler_output).numpy()


pipeline = (
    hr.read_files("videos")
    .fetch(mode="file")
    .decode_video(fps=1, size=(224, 224), crop="center")
    .map_batches(Clip)
    .write_delta("lance-search")
)


def embed_query(query):
    """`query` is the path of an image, or else a text."""
    from PIL import Image

    if os.path.isfile(query):
        return Clip().embed_images([Image.open(query).convert("RGB")])[0]
    return Clip().embed_texts([query])[0]


def find_frames(lance_uri, embedding, count=5):
    """Compares with every row, unless the dataset has an index. For millions of rows, call
    `lance.dataset(lance_uri).create_index("embedding", "IVF_PQ", metric="cosine", ...)` once.
    """
    import lance

    nearest = {"column": "embedding", "q": embedding, "k": count, "metric": "cosine"}
    columns = ["input_id", "timestamp_s", "_distance"]
    return lance.dataset(lance_uri).to_table(columns=columns, nearest=nearest).to_pylist()


if __name__ == "__main__":
    lance_uri, query = sys.argv[1:]
    for frame in find_frames(lance_uri, embed_query(query)):
        print(f"{frame['_distance']:.4f}\t{frame['timestamp_s']:.2f}\t{frame['input_id']}")
