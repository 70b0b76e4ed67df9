"""The inputs of a job: manifests, file listings, tar shards and in-memory items."""
