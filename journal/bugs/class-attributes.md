# Unpickling reset what a constructor had stored in a class of the script

**Found by** an independent test of values and stage state.

**Symptom.** A constructor set `Detection.labels`, and every row got the default label. Of two fused stages of one class, the first lost
its entry in a class attribute.

**Cause.** cloudpickle keeps one object per class in a process, and overwrites its attributes and methods whenever a pickle holds the
class. That happened for each row with an instance, and for each fused stage.

**Fix.** `batch/class_state.py` replaces the state setter. A row defines a class only if the process lacks it. Each stage instance
keeps its own attributes, which the chain restores before that stage's next step, so fused stages behave as separate processes do.

**Rejected.** A copy of the class per stage breaks `isinstance` for rows. Loading all stages before any constructor runs fails once a
filter is constructed again.

**Cost.** One more call per row and fused stage. Stages that share a class also exchange its attributes at each step.

**Test.** `test_fused_stages_keep_the_class_attributes_that_their_constructors_set` in `tests/executor/test_instances.py`, and
`tests/batch/test_class_state.py`.
