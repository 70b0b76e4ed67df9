# Replay only refuses, unless the user asks it to accept an edit

## Problem

The fingerprint refuses every edit of a stage, also a new log line. The only remedy was `on_change="keep"`, which checks nothing and
starts a revision that later jobs cannot compare with the earlier rows. And replay itself had an exemption that permitted commits: an unlisted input could have
more rows if a filter seemed to deduplicate. A cache or a log looked the same, so new weights were accepted there.

## Options

| Option | Verdict |
|---|---|
| Let replay decide whenever the fingerprint differs | Rejected. 16 inputs miss a change to 1% of them in 85% of jobs (calculated), and floats may move by 3%. An edit of a rare branch would become wrong rows |
| Keep only `"keep"` | Rejected. A user who believes that an edit is harmless gets no check at all |
| `on_change="replay"`: the user states that, and a replay can contradict it | Chosen |

The exemption for deduplication is deleted, so more rows are always a difference. A default for an input that this week's lookup file lacks needs none: no unlisted input is compared once a volatile file has changed.

## Why that replay is stricter

An ordinary replay has an equal fingerprint, so a column that varies is random in both pipelines. After an edit, it may have become random. Likewise an input that
raises may have lost its source, or may have met a new bug. So this replay runs the whole sample, ignores only `volatile_columns`, and is refused
by a failure outside `fetch`. A new `version=` says that the output has changed, and is refused too.

The edited pipeline replaces the current revision's fingerprint in a commit of its own, so a job with nothing to do can accept it.
