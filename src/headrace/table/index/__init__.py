"""A sorted copy of the index, in which a search does not read the table's whole history."""
