"""Headrace: a streaming batch engine for media collections."""
