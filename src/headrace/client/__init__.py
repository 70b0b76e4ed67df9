"""Submitting and following jobs, and starting a cluster on this machine."""
