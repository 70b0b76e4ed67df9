# The fingerprint covers all state that a stage reads

## Problem

The fingerprint decided by guesses which values are settings. A dict's order counted only if the program iterated over no set, a container that the stage
fills never counted, and neither did the state of a library's object. A second job with another setting was accepted in five ordinary scripts: a dict from JSON
beside `for name in {"logs", "cache"}`, a dict unpacked with `**`, a dict that the script fills through a parameter, a tokenizer with another vocabulary, and a
`ConfigParser`. Each changed 1% of the rows, which a replay of 16 inputs misses in 85% of jobs.

## Options

| Option | Result |
|---|---|
| List the five scripts as known issues | Each earlier rule had fixed one program and admitted the next |
| Let replay decide whenever the digests differ | An edit of a rare branch, which is refused today, would become a wrong row |
| Remove the guesses from the stored walk | It closed four of the scripts. But it changed the stored digests, so it would refuse existing tables, and it skipped the standard library |
| Keep that walk decisive, and add the omitted values as further parts | Not built. The old parts would go on refusing: they hold a whole `fn_kwargs`, the outer of two lambdas, and the field that Python 3.15 adds to `import` |
| **A second walk that alone decides once a table has its digests** | Chosen. The first walk remains for earlier tables, built-in stages and the versions of items |

Whether two programs are equivalent is undecidable, so some needless refusals must remain. Each one now names a value, and `volatile_values` ends it for good.

## Decisions within the walk

- **One part for each name:** a variable, an argument, a default, an attribute of a class, and two levels of the members of a user's object or a small dict. Omitting one
  then changes no other digest, so a name can be added to an existing table.
- **An omission needs a proof within one function.** All its uses of a dict are lookups, or all its uses of a module or namespace read constant attributes. The earlier
  analysis matched names across all functions and followed callees. The price is that `self.table = table` counts as a use of the order.
- **A part that only one fingerprint has is a difference,** unless their `volatile_values` differ. Otherwise a script could begin to import and configure a module that
  only the stage had imported. The price is a refusal if the script imports that module in some runs only.
- **An object without a pickle counts by the source of its module,** since each executor creates it by that import. `struct.Struct("<I")` had counted as its type.
- **`take` is undone on the digests.** It records each part before and after. Undoing it on the values would need a pickle, which a lazily loaded client lacks.
- **Paths under `site-packages` and the Hugging Face cache are relative,** because tokenizers and sessions hold them.

## Measurements

Each of 40 programs was fingerprinted in two processes, with another hash seed and directory, and with `take` in the second: timm, DINOv2, three tokenizers,
two `transformers` pipelines, torchvision transforms, `torch.compile`, ONNX Runtime, scikit-learn, Numba, pydantic, data frames, and the clients of requests, httpx, boto3, OpenAI
and SQLAlchemy. Models had a cold cache in the first, and a warm, moved one in the second. All digests were equal. The only attribute that is ignored is `_original_object_hash` of `transformers`.

Seconds of `build_job_spec`, six runs in two alternating processes on four shared cores:

| The stage reads | 187154c | Both walks |
|---|---|---|
| Nothing | 0.001 to 0.006 | 0.001 to 0.005 |
| MiniLM's tokenizer | 0.025 to 0.034 | 0.066 to 0.093 |
| DINOv2-small | 0.64 to 1.04 | 0.75 to 1.19 |
| A dict of a million keys | 1.9 to 2.3 | 2.2 to 2.5 |

Fourteen scripts wrote a table with each of the four releases, and were then resumed twice, the second time from a moved directory and after `take`. 52 of the 56 passed.
Release 477185e could not send one script, and three tables of 52cf5c4 refused theirs: an iterated dict, a lock and a `ConfigParser`.

All 41 test programs match the digests of a55ee90 and 187154c. Nine differ from those of 52cf5c4, as they have since a55ee90, and so does a library's object.
A third walk with the internals of such objects matched 5 of 16 programs that hold one, and no torch model or lock. A [more exact one](upgrade-of-fingerprints.md) matches them all.

## Wrong guesses

- Hashing each variable once, wherever it is read, missed a choice among closures with equal code: `selected = PRESETS[1]` beside `PRESETS`. The reader now includes the value's index within its part.
- One key for the part `code` of all stages let the second stage of a pipeline discard what `take` had recorded for the first.
- Naming only whole variables seemed enough. An independent test showed that a configuration with a run's id then had to be omitted with all its settings, and that the refusal for a dict's order offered to omit its content.
- The order of a library's dicts was expected to follow the hash seed, and to need exceptions. It did in none of the programs.

## Limits

A job compares only the earlier digests until one has passed its replay on that table.
Both walks have to stay, so the change removed no net code. A library's object can differ after an upgrade of that library or of Python, as `ConfigParser`, `ZoneInfo` and
pydantic's fields do between 3.11 and 3.15. A setting that is today's date in each run passes as a start time.
