"""A manifest that grows while its job runs. See journal/growing-manifest.md."""
