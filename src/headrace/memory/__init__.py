"""The memory budget: the ledger, the shared-memory arena and the allocation gate."""
