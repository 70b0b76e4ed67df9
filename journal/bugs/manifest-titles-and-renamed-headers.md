# Comments above a header were refused, and some joined manifests still lost rows

**Found by** an independent test of [the first fix](joined-manifests.md).

| Symptom | Cause | Fix |
|---|---|---|
| AudioSet's files, and others with a comment above the header, were refused | The comment had as many separators as the header | A line that starts with `# ` or `##` is never a row above the header. `#12` may be an id |
| U+FEFF vanished from a quoted value | It was removed from each line | It is removed at the start of a row |
| A URI list, rows with empty values, or a table with another delimiter or an empty row after it, vanished above a header | Only adjacent rows with two values counted | More than five titles of any shape are refused, and so is one with a URI or path if the file has a URI column |
| `id,h,w` below `id,width,height` swapped values | A header needed two known names | A key's name in its own column suffices, beside another word |

**What stays open.** No reader can decide these. `class,id` below `id,label` has the shape of `b,id` below `id,language`, where it is a valid row.
`a.mp4` above a header has the shape of a title. Refusing both shapes would refuse every title and every Indonesian row. Both have `xfail` cases.

**Cost.** The row `id,Indonesian` below `id,name` is refused, as are six titles without `# `. Release ab58ba4 read both. The message names the row and the remedy.

**Tests.** The last four in `tests/sources/test_manifest_layouts.py`.
