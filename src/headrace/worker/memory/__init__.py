"""Granting memory, and reclaiming it when a request does not fit."""
