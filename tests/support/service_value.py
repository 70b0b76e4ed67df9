"""A setting that neither the fingerprint nor the observation of files sees."""

import os


class ServiceValue:
    """Stands for the answer of a service. The text is the target of a link, which nobody opens."""

    def __init__(self, path):
        self._path = os.fspath(path)

    def read_text(self):
        return os.readlink(self._path)

    def write_text(self, text):
        os.symlink(text, f"{self._path}.new")
        os.replace(f"{self._path}.new", self._path)

    def delete(self):
        os.unlink(self._path)
