"""A job's `requirements`, installed over the worker's packages. See journal/environments.md."""
