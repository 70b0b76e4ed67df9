"""Pools of executors, the queues between them, and the attempts that they run."""
