"""One store per kind of URI."""
