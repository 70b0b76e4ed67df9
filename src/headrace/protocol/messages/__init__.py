"""The types of all messages between processes."""
