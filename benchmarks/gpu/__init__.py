"""Jobs with a torch model on a real GPU: python -m benchmarks.gpu --help"""
