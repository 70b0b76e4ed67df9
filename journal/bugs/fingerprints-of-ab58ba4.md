# Tables of earlier releases refused unchanged pipelines

**Found by** two independent tests of the operator's tools.

| Program | Cause | Fix |
|---|---|---|
| Its script has a library setting, such as `np.set_printoptions` | Settings were state components, and ab58ba4 stores state without them | They have their own prefix and a marker, and count only if both fingerprints have it. Replay checks the first job, whose output records them |
| It subclasses a decoder that has gained options | Defaults were omitted only for Headrace's own classes | A subclass omits the defaults of all options that the stored digests did not cover |

Omitting all defaults for subclasses would have changed every stored digest.

**Test.** `tests/pipeline/test_decoder_subclasses.py`.
