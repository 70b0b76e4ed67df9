"""Incremental exports of a table to other formats. See docs/export.md."""
