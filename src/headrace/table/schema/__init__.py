"""Column types, and how a table's schema grows."""
