"""Recovery from other programs' commits and from incomplete copies of a table."""
