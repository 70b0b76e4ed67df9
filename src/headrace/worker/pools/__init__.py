"""The executors of each stage: how many there are, and which rows each one gets."""
