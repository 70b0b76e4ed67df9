# Changes that replay and the order probe still miss

**Found by** independent tests of changed pipelines. These bugs are open.

**Cause.** Both checks run a sample, and see only outputs. Each attempt below was built and run once. It made its expected failure pass, and broke a more common case.

| Bug | Attempt | What it broke |
|---|---|---|
| New weights change one input in 1,000 | Replay up to 1,024 inputs, without a time limit | An unchanged linear classifier of 100 classes was refused after rounding to bfloat16, which 16 inputs accept. A job of 100 new inputs made 2,100 calls instead of 116 |
| Nothing is replayed if a stage reads a text column that the output lacks | Store every column that the code names | The table then held passwords and personal data that the pipeline drops |
| A new filter drops all unlisted inputs of a job | Compare outputs without rows too | A weekly job whose lookup file lists only this week's inputs was refused. Both stages read a changed file and return no rows, so no comparison separates them |
| An unchanged deduplicating filter is refused | Accept longer outputs of listed inputs too | A laxer model in a filter with a cache was accepted |
| An unchanged stage that returns a default for earlier inputs is refused | Ignore a column in which all unlisted inputs now have `None`, zero, `False`, -1 or `"unknown"` | A stricter classifier that labels all earlier inputs `False` was accepted, and its table mixed two models. Both jobs read a changed file and give the same rows, so no comparison separates them |
| Only some batches are reordered | Probe every batch | A job that its model limits took 13.3 s instead of 7.3, and every side effect repeats |

Release a55ee90 also refuses a deduplicating filter if the manifest lists the earlier inputs. For unlisted ones, a filter that extends its set with `|=` was refused too, and no longer is.

A change of floats below 3% cannot be separated from half precision: [replay.md](../replay.md) measures 2.3% for bfloat16, and 2.2% for changed weights.

**What was fixed.** A filter that drops only some of a job's unlisted inputs is refused, and one that drops all gives the notice that nothing was compared.

**Rare categories.** A change to few inputs often follows a source column, such as a language or a camera. Four of the 16 inputs are now taken from the rarest values of columns with
at most 16 values, among the first 2,048 outputs that the manifest lists. A change that follows the content of few objects still passes.

**Model files** are now part of the fingerprint (`pipeline/weight_files.py`, `tests/pipeline/test_weight_files.py`), which needs no sample and has no tolerance. Digests of all files that
a constructor reads would refuse a weekly lookup file. So only model formats count, and of torch and safetensors files only those with a tensor named `weight`. The checksums cover the tensors, so a copy or a
second `torch.save` is equal. They are read from the zip directory, or from the first 64 KiB of each tensor; an ONNX or TFLite file is read whole, at each submission.
The client finds the files from the stage's strings, since an audit hook in the executor sees no native loader. That misses files that only workers have, computed names and relative paths.
Those were first looked up in the working directory, which in an independent test refused a stage that joins the name with another directory.
An independent test of the weekly routine found that an f-string's path was missed, and that the label "weightlifting" made a lookup file count. Worse, a superseded revision of a55ee90, which has no
checksums, matched any later weights, so its rows became current again. A job no longer returns to a revision that a later one matches too,
or that lacks one of its checksums. So a return to a model of a55ee90 computes all outputs again. For later corrections, see [bug-model-file-checksums.md](model-file-checksums.md).

**Test.** `tests/known_issues/test_pipeline_changes.py` and `test_batch_order.py`.
