"""Compaction, vacuum, verification and checkpoints."""
