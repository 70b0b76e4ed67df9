"""Streams, packets and timestamps of a video or audio file."""
