"""Checks for damage that FFmpeg does not report."""
