"""Reads of a table that do not disturb the job that writes it."""
