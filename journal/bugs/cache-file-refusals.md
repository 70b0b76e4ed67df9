# The caches of libraries, and a load that moved, refused unchanged models

**Found by** an independent test of weekly use.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `hf_hub_download(local_dir=)` in a constructor failed every job after the first | Each call rewrites a timestamp in `.cache/huggingface/download/`, and only the layout of the hub's cache was exempt | That directory is exempt | `test_exempt_files` |
| ONNX Runtime failed on two workers if `XDG_CACHE_HOME` was set | Its per-machine id was exempt only under `~/.cache` | The caches are also found through that variable | `test_telemetry_under_xdg_cache_home_is_exempt` |
| `on_change="replay"` refused a load that had moved from a call into the constructor | Constructions were compared without the recorded files of calls | Replay accepts a content that the stage has recorded under either kind | `test_replay_accepts_a_load_that_moves_into_the_constructor` |

**Cost.** Tables had recorded the files that became exempt, which needed [another fix](needless-refusals.md).
