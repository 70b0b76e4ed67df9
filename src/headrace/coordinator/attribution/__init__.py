"""Decides whose fault a failure is: the input's, a worker's or a stage's."""
