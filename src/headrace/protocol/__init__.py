"""Messages between processes, and the transport that carries them."""
