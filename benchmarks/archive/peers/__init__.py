"""The archive job in Ray Data and Daft, tuned by hand."""
