"""All I/O of a worker: sockets, processes, timers and scratch files."""
