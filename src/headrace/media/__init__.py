"""Stages that decode video, images and audio, and synthetic substitutes for them."""
