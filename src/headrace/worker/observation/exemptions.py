"""The files that are no part of a pipeline. A gap in this list refuses a job, but mixes no rows."""

import getpass
import os
import re
import sys
import tempfile
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from headrace.memory.procfs import make_absolute
from headrace.worker.observation.libraries import list_package_paths

# These have no stable content, or another meaning in each process.
_VIRTUAL_PREFIXES = ("/proc/", "/sys/", "/dev/fd/", "/dev/std")
_SYSTEM_PATHS = ("/bin", "/dev", "/etc", "/lib", "/lib64", "/run", "/sbin", "/usr", "/var/run")
_SYSTEM_CACHES = ("/var/cache/fontconfig", "/var/cache/ldconfig")
# Users keep their own files in these parts of the system's directories.
_USER_PATHS = ("/dev/shm", "/run/media", "/run/user", "/usr/src")
_INSTALLATION_NAMES = ("bin", "etc", "include", "lib", "lib64", "share", "ssl", "pyvenv.cfg")
# Credentials, settings, the caches of compilers and fonts, and the telemetry of ONNX Runtime.
_HOME_NAMES = (
    *(".aws", ".azure", ".huggingface", ".kube", ".ssh"),
    *(".config/gcloud", ".keras/keras.json", ".nv", ".triton"),
)
_CACHE_NAMES = ("Microsoft", "fontconfig", "matplotlib", "numba", "torch/kernels")
# Each holds the path of credentials, or of the cache of a compiler.
_PATH_VARIABLES = (
    *("AWS_CA_BUNDLE", "AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"),
    *("AWS_WEB_IDENTITY_TOKEN_FILE", "AZURE_FEDERATED_TOKEN_FILE", "CURL_CA_BUNDLE"),
    *("GOOGLE_APPLICATION_CREDENTIALS", "HF_TOKEN_PATH", "NETRC", "REQUESTS_CA_BUNDLE"),
    *("SSL_CERT_DIR", "SSL_CERT_FILE"),
    *("CUDA_CACHE_PATH", "HF_XET_CACHE", "NUMBA_CACHE_DIR", "TORCHINDUCTOR_CACHE_DIR"),
    *("MPLCONFIGDIR", "TORCH_EXTENSIONS_DIR", "TRITON_CACHE_DIR"),
)
_HUGGING_FACE_NAMES = ("stored_tokens", "token", "xet")
_STATE_PATTERN = re.compile(
    r"^/(dev|proc|run|sys|var/run)/|^/etc/(hostname|hosts|machine-id)$|/\.git/"
    r"|/\.(env(\.[^/]*)?|netrc|[^/]*token)$|\.(crt|key|pem)$"
)
_EXEMPT_PATTERN = re.compile(
    # Bytecode and the metadata of distributions.
    r"/__pycache__/|\.(dist|egg)-info/"
    # Installed libraries and extension modules, of which each machine may have its own build.
    r"|\.so(\.\d+)+$|/lib(32|64)?/(.*/)?lib[^/]*\.so$|\.(cpython-[^/]+|abi3)\.so$"
    # The libraries that a compiler has cached.
    r"|/\.cache/(?!huggingface/).*\.so$"
    # The modules of any Python installation, which a subprocess may use.
    r"|/(site-packages|dist-packages|lib/python3\.\d+)/"
    # Hidden files, in which tools keep the state of one machine or checkout.
    r"|/\.[^/]*$|/\.git/"
    # The lock and rollback files of SQLite.
    r"|\.\w+-(shm|journal)$"
    # What Hugging Face knows about a repository or a download, as opposed to its files.
    r"|/\.cache/huggingface/download/"
    r"|/(models|datasets|spaces)--[^/]+/(?!snapshots/|blobs/)"
)


def list_exempt_paths(scratch_directory: Path) -> list[str]:
    """Return the exempt files and directories of this worker. It blocks."""
    paths = [
        *_SYSTEM_PATHS,
        *list_package_paths(),
        str(scratch_directory),
        str(Path(__file__).parents[2]),
        *(
            f"{root}/{name}"
            for root in (sys.prefix, sys.base_prefix)
            for name in _INSTALLATION_NAMES
        ),
        os.path.expanduser("~/.config"),
        *filter(None, [os.environ.get("XDG_CONFIG_HOME")]),
        *_list_state_paths(),
    ]
    return [item for path in map(make_absolute, paths) for item in (path, os.path.realpath(path))]


def was_observed(path: str) -> bool:
    """Return whether release ab58ba4 can have recorded a file that is exempt now."""
    roots = list(map(os.environ.get, ("MPLCONFIGDIR", "TORCH_EXTENSIONS_DIR", "XDG_CONFIG_HOME")))
    if cache := os.environ.get("XDG_CACHE_HOME"):
        roots += (f"{cache}/{name}" for name in _CACHE_NAMES)
    prefixes = tuple(f"{make_absolute(root)}/" for root in roots if root)
    return path.startswith(prefixes) or "/.cache/huggingface/download/" in path


def is_machine_state(path: str) -> bool:
    """Return whether an exempt file differs between machines by design. It blocks."""
    prefixes = tuple(f"{make_absolute(item)}/" for item in _list_state_paths())
    return f"{path}/".startswith(prefixes) or bool(_STATE_PATTERN.search(path))


def _list_state_paths() -> list[str]:
    """Return the paths of credentials, of telemetry and of the caches of compilers."""
    home = os.path.expanduser("~")
    cache = os.environ.get("XDG_CACHE_HOME", f"{home}/.cache")
    hugging_face_home = os.environ.get("HF_HOME", f"{cache}/huggingface")
    paths = [
        *_SYSTEM_CACHES,
        *(f"{home}/{name}" for name in _HOME_NAMES),
        *(f"{root}/{name}" for root in (cache, f"{home}/.cache") for name in _CACHE_NAMES),
        *(f"{hugging_face_home}/{name}" for name in _HUGGING_FACE_NAMES),
        *filter(None, map(os.environ.get, _PATH_VARIABLES)),
    ]
    with suppress(KeyError, OSError):  # A container's user may have no name.
        paths.append(f"{tempfile.gettempdir()}/torchinductor_{getpass.getuser()}")
    return paths


class Exemptions:
    """The longest of `exempt_paths` and `named_paths` that contains a file decides about it."""

    def __init__(self, exempt_paths: Iterable[str], named_paths: Iterable[str]) -> None:
        library_paths = os.environ.get("LD_LIBRARY_PATH", "").split(":")
        self._library_paths = set(map(os.path.normpath, library_paths))
        self._named_paths = set(map(os.path.normpath, named_paths))
        self._verdicts = dict.fromkeys([*_USER_PATHS, *self._named_paths], False)
        self._verdicts.update(dict.fromkeys(exempt_paths, True))

    def is_named(self, path: str) -> bool:
        return path in self._named_paths

    def is_exempt(self, path: str) -> bool:
        """`path` must be absolute and normalized."""
        if path.startswith(_VIRTUAL_PREFIXES):
            return True
        if self.is_named(path):
            return False
        is_searched = path.endswith(".so") and os.path.dirname(path) in self._library_paths
        if is_searched or _EXEMPT_PATTERN.search(path):
            return True
        while path and path not in self._verdicts:
            path = path.rpartition("/")[0]
        return self._verdicts.get(path, False)
