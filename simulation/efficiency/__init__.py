"""Simulated jobs with calibrated costs and contended cores, which measure scheduling."""
