"""Runs committed inputs again, to check a job and its workers against the stored rows."""
