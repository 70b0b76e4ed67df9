"""Benchmarks. `python -m benchmarks --list` describes them."""
