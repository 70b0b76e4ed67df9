"""Headrace against hand-tuned peers on real video, images and audio."""
