# A closed link counted as a partition

## The problem

Jobs without any fault logged "the network is partitioned": for 14 s among 14 workers on loopback, and for 13 s and 18 s among 1,016 workers on 254 machines.
In the second run the job's last input waited 16 s for that link, while all other workers were idle.

## The cause

13 s is the time from a link's first silent report, after 7 keepalive intervals, until its timeout after 20. So one end of a link received nothing, not even its close.

A worker closes a link that it no longer needs. If bytes are unread, such as a keepalive, the kernel sends a reset. For a socket with an error,
uvloop calls the reader once and then stops polling it. `Connection` returns after a short read, because "the loop calls again". If that one call read a last message,
nothing ever read the reset. The worker went on offering rows to the dead link, and did not dial again. Parts that are shared in a job's tail open and close many short-lived links.
The same held for the connections to a killed worker or executor that had unread data.

| Option | Verdict |
|---|---|
| Always read until the socket would block | Not built: a second read per message, and under TLS an exception |
| Close when a write fails | Not built: the next keepalive is up to 2 s away, and the last messages would be lost |
| Read `SO_ERROR` in each callback, and read to the end if it is set (chosen) | One cheap system call. The test hangs without it if a message precedes the reset, and passes either way if none does |

The link of those runs was not traced. The evidence is the duration, and the test.

## Wrong guesses

- **Saturated cores delayed the keepalives.** The heartbeats of both workers arrived throughout.
- **An attempt stayed attached to a second link.** That was a real bug, and was fixed first, but it explains one report and no duration.
  When a helper released an attempt, the owner attached it to each other link on which the helper had credit, in case its last rows were there. Nothing detached it,
  so the input started again when the helper closed that link as unused. It is now detached once those credits are answered.

## A review of `observer.py` and `silence.py`

A stage's silence grew by at most 3 s per sample, but above 1,500 workers samples are further apart, so 3,000 workers reported half of it. The limit now follows the interval.
The observer and the statistics keep a record of each lost worker until the job ends. At the archive's 36,000 losses a day, we estimate that at under 100 MB; it was not measured or changed.
