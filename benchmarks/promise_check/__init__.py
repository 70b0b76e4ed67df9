"""Records what clients and readers observe during faults, and checks it against the promises."""
