"""The Delta transaction log, and the store that holds it."""
