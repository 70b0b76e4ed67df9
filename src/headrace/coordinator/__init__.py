"""The coordinator: job queue, leases, pairing and group commit.

`machine.Coordinator` makes every decision and does no I/O. `server`, `run_driver`, `run_storage`
and `job_store` execute its commands.
"""
