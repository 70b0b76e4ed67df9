"""Keeping pyarrow from importing pandas, which takes 0.3 s and 30 MB at its first conversion."""


class PandasBlocker:
    """A finder for `sys.meta_path`. If pandas is missing once, pyarrow does not try again."""

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        if name == "pandas":
            raise ModuleNotFoundError(name)
