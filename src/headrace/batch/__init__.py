"""How rows are laid out in shared memory and stacked into batches."""
