"""A local module with variables that are sent, and others that only have a digest."""

import threading

SETTINGS = {"scale": 1}
LOCK, STOP, LOCAL = threading.Lock(), threading.Event(), threading.local()


def scale_value(value):
    with LOCK:
        return value * SETTINGS["scale"] + STOP.is_set() + len(vars(LOCAL))
