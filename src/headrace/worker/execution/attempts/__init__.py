"""The attempts on this worker, from their leases to their bundles."""
