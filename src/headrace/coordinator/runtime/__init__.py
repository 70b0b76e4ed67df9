"""All I/O of the coordinator: sockets, timers, threads and stores."""
