"""The executors of each stage."""
