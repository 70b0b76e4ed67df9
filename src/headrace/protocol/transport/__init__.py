"""Authenticated connections, and the frames that they carry."""
