"""Simulated jobs with long inputs, on workers that are replaced while they run."""
