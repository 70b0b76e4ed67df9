"""Concurrent downloads of whole objects within a byte limit."""
