"""The coordinator: job queue, leases, pairing and group commit.

`machine.Coordinator` makes every decision and does no I/O. `runtime` executes its commands.
"""
