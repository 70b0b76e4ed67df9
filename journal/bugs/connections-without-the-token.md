# Connections without the token failed a job, or blocked the metrics

**Found by** an independent test of the worker's guards.

| Trigger | Cause | Fix |
|---|---|---|
| 4,300 idle connections to a coordinator with a limit of 4,096 descriptors failed its job with "Too many open files" | The limit on pending handshakes ignored `RLIMIT_NOFILE` | They get at most a quarter of it. A peer that has proved the token no longer counts, so a fleet that waits for its TLS handshakes is not evicted |
| 64 clients that sent a byte every few seconds blocked `/metrics` | The timeout was per byte, and the newest connection was refused | A request has a deadline, and a new connection replaces the oldest one that has sent no whole request |

A deadline alone would not do: the clients could reconnect and hold every thread again.

**Tests.** `test_idle_connections_get_a_quarter_of_the_descriptor_limit`, and the tests of connections in `tests/dashboard/test_server.py`.
