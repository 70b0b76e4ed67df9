# A broken async generator stops its job late

**Found by** an independent test of the failure policy. Release a55ee90 has it too.

**Symptom.** An async `flat_map` that raises after its first row, for every input, ran 298 s with 20 inputs. The final message claimed that valid inputs had failed too. The blocking form stops in 3 s.

**Cause,** from reading the code. The key of one input's failure alternates between 0 and 1, so the failures seem to move, and no probe of the stage counts.

**Not attempted.** No row is wrong, and no valid input gets an entry.

**Test.** `tests/end_to_end/test_broken_async_generator.py`.

**Fixed later** ([escalation](../escalation.md)). A row at which an input has failed three times no longer counts as a move. The job stops after 8 to 12 s, and the test is in `tests/end_to_end/`.
