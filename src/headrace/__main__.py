"""The entry point of `python -m headrace`."""

from headrace.cli import main

if __name__ == "__main__":
    main(prog_name="headrace")
