"""The processes that run stages. User code runs nowhere else."""
