"""The loop of each kind of stage, with its input and output."""
