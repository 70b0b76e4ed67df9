"""Decoding real H.264 with each engine's own video reader."""
