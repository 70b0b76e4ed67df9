# Control characters of an id reached the terminal, and dashboard entries were readable by all

## Found

An independent security test printed an id with an escape sequence more than 100 times a second, from a subprocess, and
under `headrace debug`. It also found `--state/dashboards/*` with mode 0644.

## Cause

Only output that passed through the coordinator was escaped. The registry used the default permissions.

## Fix

The executor escapes what it writes to the worker's streams, and redacts a subprocess's stderr. `debug` escapes the
stages' output. The registry restricts its directory and files.

## Cost

A subprocess's colors appear as escapes in the worker's log.

## Tests

`tests/storage/test_redaction.py`
