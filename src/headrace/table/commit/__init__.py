"""The commit protocol: records, ownership, job order and the error table."""
