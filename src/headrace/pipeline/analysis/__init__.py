"""What the user's code refers to, and the state of those values."""
