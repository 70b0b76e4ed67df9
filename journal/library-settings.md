# The script's settings of libraries

## Problem

With `Image.MAX_IMAGE_PIXELS = 200_000_000`, `take` decoded an image that the job gave an error entry. With `torch.set_grad_enabled(False)`, `take` worked and the job failed at `.numpy()`.
With `torch.set_default_dtype`, both worked and gave other rows.

| Option | Why not |
|---|---|
| Run `take` in a new process | Both would then ignore the setting, and a debugger could not follow the stage |
| Send each attribute of a library that the script assigns | `openai.api_key = ...` would reach `--state`. It also misses the settings behind functions |
| Execute the script's statements again on the worker | A script also reads files and submits jobs |
| Compare a library's variables with those of a fresh import | Caches and registries differ too, and a fresh import of torch takes seconds |
| **A list of settings, each with a reader, a writer and its default** | Chosen. A setting that it lacks still belongs in the constructor |

A setting applies when its module is imported, since importing torch in every executor would cost each of them hundreds of megabytes.

numpy and `decimal` keep their settings in context variables, and torch some per thread. The first version therefore missed async stages: their calls now inherit the constructor's context, and `take` copies the settings to their thread.

## The fingerprint

A stage may reach torch through any other library, so a setting that can change a row counts for all of the user's stages. A limit does not count: raising it and running `retry-errors` is its purpose.
Only a value that differs from the default is a part, so other fingerprints are unchanged.

A table of an earlier release has no such parts, and the client cannot tell whether its job had the setting: it had if a local module made it, and not if the script did.
They are therefore state parts, which such a table adopts and checks by replay. If a stage makes one during `take`, it is ignored, like its changes to variables.
