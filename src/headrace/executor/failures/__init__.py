"""Describing a failed call, and repeating it."""
