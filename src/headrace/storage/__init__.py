"""Local directories, buckets and HTTP behind one interface, with one classification of failures."""
