"""Starts clusters, shapes their network and measures them from outside."""
