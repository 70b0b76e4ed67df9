"""Checks that arrange one trigger or one group of promises, which random faults do not reach."""
