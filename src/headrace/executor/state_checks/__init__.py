"""What keeps a stage's state and row order from changing its results."""
