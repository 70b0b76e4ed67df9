"""The committed inputs that run again, and the comparison of their rows."""
