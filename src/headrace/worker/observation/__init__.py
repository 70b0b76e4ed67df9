"""The files and libraries that stages read. See journal/observed-files.md."""
