"""Benchmarks on many machines. docs/internals/scale.md describes the method and the commands."""
