"""An executor entry point that calls the functions that a test sends to it."""

import mmap
import os
import pickle
import signal

import numpy as np
import numpy.random

retained = []
arena = None


def serve_calls(channel, shared_arena):
    global arena
    arena = shared_arena
    with channel.makefile("rb") as reader:
        while reader.peek(1):
            function, arguments = pickle.load(reader)
            channel.sendall(pickle.dumps(function(*arguments)))


def retain(value):
    """Keep `value` alive in the executor after the call returns."""
    retained.append(value)


def release_all():
    retained.clear()


def allocate_array(size_bytes):
    retain(np.ones(size_bytes, np.uint8))


def map_private(size_bytes, protection=mmap.PROT_READ | mmap.PROT_WRITE):
    return mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE, protection)


def map_file(path, access=mmap.ACCESS_READ, size_bytes=0, offset=0):
    with open(path, "r+b") as file:
        retain(mmap.mmap(file.fileno(), size_bytes, access=access, offset=offset))


def get_address(mapping):
    return np.frombuffer(mapping, np.uint8).ctypes.data


def start_daemon(size_bytes):
    """Return the pid of a double-forked process in its own session that holds `size_bytes`."""
    reader, writer = os.pipe()
    if child_pid := os.fork():
        os.waitpid(child_pid, 0)
        return int(os.read(reader, 16))
    os.setsid()
    if os.fork():
        os._exit(0)
    allocate_array(size_bytes)
    os.write(writer, b"%d" % os.getpid())
    while True:
        signal.pause()


def map_library(path):
    """Map a file as glibc's dynamic loader does: all of it, and then a writable segment."""
    flags = mmap.MAP_PRIVATE | mmap.MAP_DENYWRITE
    with open(path, "rb") as file:
        library = mmap.mmap(file.fileno(), 0, flags, mmap.PROT_READ)
        mmap.mmap(file.fileno(), mmap.PAGESIZE, flags).close()
    return library
