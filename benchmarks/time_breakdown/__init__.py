"""The archive job on many machines, with an account of where each machine's time goes."""
