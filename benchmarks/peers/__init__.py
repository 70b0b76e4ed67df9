"""Ray Data and Daft, which run in a virtual environment and a network namespace of their own."""
