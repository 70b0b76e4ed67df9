"""Starting an executor, and what it shares with its supervisor."""
