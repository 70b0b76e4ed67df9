"""The archive target in miniature: long remote recordings, where decoding is the limit."""
