"""Builds wheels, so that tests install packages without an index."""

import base64
import hashlib
import zipfile

WHEEL_METADATA = "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n"


def build_wheel(directory, name, version, source="", dependencies=(), files=None, has_module=True):
    """Return the path of a wheel whose module `name` has `VERSION` and `source`."""
    metadata_directory = f"{name}-{version}.dist-info"
    headers = ["Metadata-Version: 2.1", f"Name: {name}", f"Version: {version}"]
    headers += [f"Requires-Dist: {dependency}" for dependency in dependencies]
    contents = {
        f"{name}/__init__.py": f"VERSION = {version!r}\n{source}",
        f"{metadata_directory}/METADATA": "\n".join(headers) + "\n",
        f"{metadata_directory}/WHEEL": WHEEL_METADATA,
        **(files or {}),
    }
    if not has_module:
        del contents[f"{name}/__init__.py"]
    entries = []
    for path, text in contents.items():
        digest = base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).rstrip(b"=")
        entries.append(f"{path},sha256={digest.decode()},{len(text.encode())}\n")
    record_path = f"{metadata_directory}/RECORD"
    contents[record_path] = "".join(entries) + f"{record_path},,\n"
    directory.mkdir(exist_ok=True)
    wheel_path = directory / f"{name}-{version}-py3-none-any.whl"
    with zipfile.ZipFile(wheel_path, "w") as archive:
        for path, text in contents.items():
            archive.writestr(path, text)
    return wheel_path
