# Three kinds of program that release ab58ba4 accepts are now refused or reprocessed

**Found by** rerunning the cases of earlier independent tests. Twelve pass at ab58ba4 and fail now. Each has a twin that makes the same observations and stored wrong rows, so the stricter result stays.

| Program | Its twin | Why no fact separates them |
|---|---|---|
| Each call runs `if exists(path): sleep(float(open(path).read()))`, and the operator creates or deletes that file (10 cases) | Each call runs `if exists(path): label = json.load(open(path)).get(row["id"], label)`, and the file corrects one input in 1,000 | Both make the same `stat`, `open` and `read` for every input. A replay of 16 inputs gives identical rows for both, even without its tolerance of 3%. Only running every committed input again shows the difference |
| A stage stores `CUDA_VISIBLE_DEVICES`, on two workers with different GPUs | A stage stores a label, "0" on one worker and "1" on another with a faulty device | The workers return the same rows in both. The manual of ab58ba4 already requires equal rows on all workers, and only its first job was not checked |
| Version B is kept under A, C reprocesses one input, and A reprocesses. The case expects B's rows to stay | B's weights were kept under A by mistake, and the operator tries C before repairing the table with A | The jobs and their options are identical. "A later `reprocess` can still replace them" was the promise, and replacing costs only time |

Accepting an appearing or vanishing file after an exactly equal replay would let the first program pass between jobs. It would also let its twin mix two label sets, which [the record of missing files](lazy-weights.md) exists to prevent.

**Remedies,** which the changelog lists: `volatile_files` for the first, and `volatile_columns` for the second. With them, all 28 cases of the operator's tools pass, and the two workers store devices 0 and 1.
