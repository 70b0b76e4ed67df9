"""Accepting one outcome per input, and committing outcomes in groups."""
