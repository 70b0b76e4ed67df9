"""The pipeline builder, and its translation into a job specification."""
