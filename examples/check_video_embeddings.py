"""Compares the table of video_embeddings.py with a serial loop that does not use Headrace.

Usage: python examples/check_video_embeddings.py

The loop applies no rotation or tone mapping, and assumes that each video starts at time 0.
"""

from pathlib import Path

import av
import numpy as np
import timm
import torch
from deltalake import DeltaTable

model = timm.create_model("hf-hub:timm/resnet18.a1_in1k", pretrained=True, num_classes=0).eval()
mean, std = (torch.tensor(model.pretrained_cfg[name]) for name in ("mean", "std"))

expected = []
for path in sorted(str(path) for path in Path("videos").rglob("*") if path.is_file()):
    with av.open(path) as container, torch.inference_mode():
        previous_interval_index = None
        for frame in container.decode(video=0):
            if (interval_index := int((frame.time + 0.001) * 2)) == previous_interval_index:
                continue
            previous_interval_index = interval_index
            image = frame.to_ndarray(format="rgb24", height=224, width=224)
            pixels = (torch.from_numpy(image[None]) / 255 - mean) / std
            expected.append(model(pixels.permute(0, 3, 1, 2))[0].numpy())

table = DeltaTable("video-embeddings").to_pyarrow_table()
table = table.sort_by([("input_id", "ascending"), ("row_index", "ascending")])
actual = np.array(table["embedding"].to_pylist(), np.float32)
# The order of floating-point additions in a convolution depends on the batch size.
np.testing.assert_allclose(actual, expected, rtol=0, atol=1e-4)
print(f"{len(actual)} embeddings match. The largest difference is {abs(actual - expected).max():g}")
