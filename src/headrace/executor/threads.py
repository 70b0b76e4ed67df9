"""Changing the threads of the numerical libraries that a stage has loaded, without reloading it."""

import os
import sys

_VARIABLE = "OMP_NUM_THREADS"


def set_thread_count(thread_count: int) -> None:
    """Apply `thread_count`, unless it is 0. Call this on the thread that calls the stage.

    A library whose count the stage has changed keeps it.
    """
    if not thread_count or (previous := os.environ.get(_VARIABLE, "")) == str(thread_count):
        return
    import threadpoolctl

    os.environ[_VARIABLE] = str(thread_count)  # For the libraries that are loaded later.
    if (torch := sys.modules.get("torch")) and str(torch.get_num_threads()) == previous:
        torch.set_num_threads(thread_count)
    if (cv2 := sys.modules.get("cv2")) and str(cv2.getNumThreads()) == previous:
        cv2.setNumThreads(thread_count)
    for library in threadpoolctl.ThreadpoolController().lib_controllers:
        # The fork server has loaded numpy's BLAS with one thread.
        is_preloaded = library.user_api == "blas" and library.num_threads == 1
        if is_preloaded or str(library.num_threads) == previous:
            library.set_num_threads(thread_count)
