"""Incremental exports of a table to other formats. See docs/reference/export.md."""
