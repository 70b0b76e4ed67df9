"""A virtual environment with only the packages that the worker lacks. All methods block."""

import csv
import hashlib
import os
import re
import shutil
import site
import sys
import sysconfig
import venv
from contextlib import suppress
from importlib import metadata
from pathlib import Path

from headrace.protocol.release import PYTHON_VERSION

_STUB_FILE_NAMES = ("METADATA", "RECORD", "headrace-stub")
# These entries of a RECORD file depend on the time or the directory of the installation.
_VOLATILE_ENTRY_PATTERN = re.compile(r"[^/]+\.dist-info/(?!METADATA$|entry_points\.txt$)")


class Overlay:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.python_path = directory / "bin/python"
        self.requirements_path = directory / "requirements.txt"
        self.constraints_path = directory / "constraints.txt"
        self.package_directory = Path(sysconfig.get_path("purelib", "venv", {"base": directory}))
        self._paths: list[str] = []

    def prepare_installation(self, requirements: str) -> None:
        """Create the environment with the metadata of the worker's packages, and no other file.

        uv then takes those that satisfy a requirement as installed.
        """
        venv.create(self.directory, symlinks=True)
        self.requirements_path.write_text(requirements)
        self.constraints_path.write_text("\n".join(_list_own_constraints()))
        names = set()
        roots = map(Path, sys.path[not sys.flags.safe_path :])
        for source in (path for root in roots for path in root.glob("*.dist-info")):
            name = re.sub(r"[._]+", "_", source.name.partition("-")[0].lower())
            if name not in names and (source / "METADATA").is_file():
                names.add(name)
                (stub := self.package_directory / source.name).mkdir()
                shutil.copyfile(source / "METADATA", stub / "METADATA")
                entries = (f"{stub.name}/{file_name},,\n" for file_name in _STUB_FILE_NAMES)
                (stub / "RECORD").write_text("".join(entries))
                (stub / _STUB_FILE_NAMES[-1]).touch()

    def list_installed_names(self) -> list[str]:
        """Return the names of the packages that uv has installed."""
        paths = self.package_directory.glob("*.dist-info")
        return [p.name.partition("-")[0] for p in paths if not (p / _STUB_FILE_NAMES[-1]).exists()]

    def has_all_files(self) -> bool:
        """Return whether the files that it had at `finish_installation` still exist."""
        return all(map(os.path.lexists, self._paths))

    def finish_installation(self) -> list[str]:
        """Make the worker's packages importable, and return those of this one, as NAME-VERSION."""
        for marker in list(self.package_directory.glob(f"*.dist-info/{_STUB_FILE_NAMES[-1]}")):
            shutil.rmtree(marker.parent)
        user_paths = [site.getusersitepackages()] if site.ENABLE_USER_SITE else []
        paths = [*user_paths, *site.getsitepackages()]
        lines = [f"import site; site.addsitedir({path!r})" for path in paths]
        if os.environ.get("PYTHONPATH"):  # Its packages would take precedence.
            lines.append(f"import sys; sys.path.insert(0, {str(self.package_directory)!r})")
        (self.package_directory / "~headrace-worker.pth").write_text("\n".join(lines))
        self._paths = [
            os.path.join(root, name) for root, _, names in os.walk(self.directory) for name in names
        ]
        return sorted(path.stem for path in self.package_directory.glob("*.dist-info"))

    def compute_digest(self) -> str:
        """Return the digest of the lock: the name, version and file hashes of each package."""
        digest = hashlib.sha256(PYTHON_VERSION.encode())
        for path in sorted(self.package_directory.glob("*.dist-info/RECORD")):
            for name, file_hash, _ in sorted(csv.reader(path.read_text().splitlines())):
                if name.startswith("../"):  # The first line of a script names this directory.
                    data = (self.package_directory / name).read_bytes()
                    file_hash = hashlib.sha256(data.replace(bytes(self.directory), b"")).hexdigest()
                if not _VOLATILE_ENTRY_PATTERN.match(name):
                    digest.update(f"{name},{file_hash}\n".encode())
        return digest.hexdigest()

    def delete(self) -> None:
        shutil.rmtree(self.directory, ignore_errors=True)


def _list_own_constraints() -> list[str]:
    """Return the versions of libraries that Headrace needs, since executors import both."""
    with suppress(metadata.PackageNotFoundError):
        return [entry.partition(";")[0] for entry in metadata.requires("headrace") or ()]
    return []
