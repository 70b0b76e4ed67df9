"""A deterministic simulator for the coordinator's and the workers' state machines."""
