"""Whether a failure is the fault of an input, a worker or a stage."""
