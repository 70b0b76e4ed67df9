"""Thousands of light workers on one machine. docs/internals/benchmarks.md describes the method."""
