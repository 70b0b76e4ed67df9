# Model checksums were erased, incomplete, or computed for a lookup file

**Found by** an independent test of the weekly routine, which showed the lookup file and suspected the other two. All three were then reproduced on a local cluster.

| Symptom | Cause | Fix |
|---|---|---|
| After one job from a client that lacks the model file, weights that moved the outputs by 1% were accepted | The job's fingerprint replaced the stored one, and had no checksum | `update_fingerprint` in `table/pipelines.py` retains the stored checksums that the job lacks |
| New weights in an ONNX model's external data were accepted | Only the graph's file was read | The files that its tensors name are a part of their own, so a table without that part still accepts its pipeline |
| A weekly `torch.save` lookup with the text `weight`, as a column name or the key of a number, was refused | Any pickled string `weight` made the file a model | That string must precede a tensor, or the pickle must have a layer's class. In safetensors, `heavyweight` no longer counts |

**Failed attempt.** Requiring the tensor alone omitted dynamically quantized models, whose layers pack their tensors under another key.

**Cost.** The client reads all external data at each submission: 0.01 s for 47 MB in the page cache.

**Limit.** A lookup file with a tensor named `weight`, or a text that ends in `.weight`, still counts: it has the form of a model's `state_dict`. Its job is refused, and needs `on_change="keep"`.

**Test.** `tests/pipeline/test_weight_files.py`. `test_lookup_file_with_a_tensor_named_weight_is_no_model` in `tests/known_issues/test_program_files.py` shows the limit.

**Regression,** found by an independent test of the fix. A checkpoint lost its checksum if its key `weight` held a list of tensors or a tied tensor. Both count again, as does
a dict: `test_key_weight_counts_with_a_nested_or_tied_tensor`. A job with `on_change="keep"` from a client without the file still erased the checksum, and now keeps it.
A second independent test found the same loss for an `OrderedDict` and a tied list, which count too.
