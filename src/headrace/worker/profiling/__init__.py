"""Sampling the stacks of a stage with py-spy, for `headrace profile`."""
