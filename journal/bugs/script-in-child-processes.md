# Process pools and the script's library settings did not work in a stage

**Found by** a test of public bug reports of similar engines.

| Symptom | Cause | Fix |
|---|---|---|
| Under `spawn` or `forkserver`, `Pool.map` of a function of the script never returned. In `take`, a forking pool failed | A child looks the function up by its name in `__main__`, which is not the script | [Each stage's pickle numbers its definitions](../process-pools.md), and a child loads it |
| `Image.MAX_IMAGE_PIXELS` and `torch.set_grad_enabled` applied in `take`, but not in the job | The state of installed packages is not sent | [Listed settings are sent](../library-settings.md) |

Those entries have the options and the costs.

**Tests.** `tests/end_to_end/test_process_pools.py` and `test_library_settings.py`.
