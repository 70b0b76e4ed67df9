"""Which worker runs which job and which inputs, and who its peers are."""
