"""A worker's supervisor: the state machine in `state`, and the I/O around it in `server`."""
