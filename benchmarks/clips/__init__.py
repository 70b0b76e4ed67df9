"""The main job on synthetic clips: fetch, decode, resize, embed and write."""
