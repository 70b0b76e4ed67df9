"""Benchmarks on many machines. docs/scale.md describes the method and the commands."""
