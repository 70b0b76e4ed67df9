# A setting that the script restored to its default was ignored

**Found by** an independent test of the clients. A local module set `LOAD_TRUNCATED_IMAGES` at import and the script cleared it. `take` refused a truncated JPEG file, and the job committed its gray pixels.

**Cause.** Only settings that differ from their defaults were sent, and the executor's import of the module changed the setting again.

**Fix.** An executor compares the settings before and after it unpickles a stage, and gives those that changed the client's values. Writing all of them would undo the constructor of an earlier fused stage.

**Cost.** A module that chooses a setting other than torch's default device by the machine's devices at import gets the client's choice, as it does for its variables.

**Test.** `test_script_restores_a_default_that_an_import_has_changed`.
