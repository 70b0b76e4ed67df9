"""`read_results`, `store_files` and `drop_similar_frames`, each against its bare counterpart.

Usage: python -m benchmarks.derived_outputs [read] [store] [frames]

Each comparison alternates both sides three times, and checks the results.
"""
