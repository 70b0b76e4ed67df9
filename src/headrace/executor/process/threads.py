"""Changing the threads of the numerical libraries that a stage has loaded, without reloading it."""

import os
import sys

from headrace.memory.blas import list_unused_blas

_VARIABLE = "OMP_NUM_THREADS"
# numba raises if this changes after it has started its threads.
_NUMBA_VARIABLE = "NUMBA_NUM_THREADS"
# Libraries size their pools by these when they create them. Tokenizers use Rayon.
THREAD_COUNT_VARIABLES = (
    _VARIABLE,
    _NUMBA_VARIABLE,
    "ORT_INTRA_OP_NUM_THREADS",
    "OPENCV_FOR_THREADS_NUM",
    "RAYON_NUM_THREADS",
    "POLARS_MAX_THREADS",
)
# Each thread of OpenBLAS maps 32 MiB, so it gets none until the stage has used it.
_skipped_paths: list[str] = []


def set_thread_count(thread_count: int) -> None:
    """Apply `thread_count`, unless it is 0. Call this on the thread that calls the stage.

    A library whose count the stage has changed keeps it.
    """
    previous, unused_paths = os.environ.get(_VARIABLE, ""), list_unused_blas()
    is_current = previous == str(thread_count) and (
        thread_count == 1 or _skipped_paths == unused_paths
    )
    if not thread_count or is_current:
        return
    import threadpoolctl

    _skipped_paths[:] = unused_paths
    for name in THREAD_COUNT_VARIABLES:  # For the libraries that are loaded later.
        if name != _NUMBA_VARIABLE and os.environ.get(name, previous) == previous:
            os.environ[name] = str(thread_count)
    if (torch := sys.modules.get("torch")) and str(torch.get_num_threads()) == previous:
        torch.set_num_threads(thread_count)
    if (cv2 := sys.modules.get("cv2")) and str(cv2.getNumThreads()) == previous:
        cv2.setNumThreads(thread_count)
    for library in threadpoolctl.ThreadpoolController().lib_controllers:
        # The fork server has loaded numpy's BLAS with one thread.
        is_preloaded = library.user_api == "blas" and library.num_threads == 1
        is_default = is_preloaded or str(library.num_threads) == previous
        if is_default and library.filepath not in unused_paths:
            library.set_num_threads(thread_count)
