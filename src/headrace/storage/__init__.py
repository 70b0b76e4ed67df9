"""Local directories, S3 and HTTP behind one interface, with one classification of failures."""
