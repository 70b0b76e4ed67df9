"""What a worker does when a request for memory does not fit."""
