# Valid CSV files were refused as joined files

**Found by** an independent test of [the previous fix](manifest-titles-and-renamed-headers.md). Release ab58ba4 read them.

**Cause.** That fix judged a line by the column names alone, and titles by their number. The other values of a column are evidence too.

| Line | Now | Evidence |
|---|---|---|
| `ID,Idaho` below `id,name`; `word,noun,5` below `word,pos,count` | A row | Each cell has the shape of other values of its column, and one has not the shape of the column's name. A shape is letter case, digits, and whether there are only words |
| `url,id,h,w` below `id,uri,width,height`, which swapped values silently | Refused | It names a key and has only words, in two columns that had none |
| `#key=value` | A comment | `#12` and `#cat` may still be ids |
| Over five titles such as `Account: 12` | Titles | Each distinct label exempts one line, so a column of `Question: ...` is still refused |
| `Source,https://example.com/clips` above an empty row | A title | A capitalized label, and a page without a query on a host that no other title has |

**A bug that this fix caused.** An independent test of the change joined `id,label` with `id,Uploader`, and the uploaders were stored as labels. One video id had only letters, which made `id` look like
a value. Now most keys must have its shape, and also its length unless the line has a number. Refusing every exact repetition of the key's name would refuse the language code `id` again.
A line such as `word,Noun` among keys of many lengths is now refused, and a later header is still a row among keys that are codes of its length.

**Not built.** One column without words is too little evidence for a header: among a million random ids of 11 characters, about 50 have only lowercase letters, and the language of such a row may be `id`.

**What stays open.** `id,en` below `id,language` and `a,de` has the shapes of the header `id,caption` below `id,label` and `a,cat`. No reader can tell them apart, so both are refused.
Six titles such as `Owner,Anna` are likewise rows of a table. A later header without any known name is still a row, unless it has distinct words in the URI column and another one, neither of which has had a word.
That exception was added later, because `key,url,h,w` below real paths swapped values. It refuses a valid row only if that has words in all columns, even for its URI.

**Cost.** Where ids are words, a later header in the letter case of the values and not of the first header, such as `ID,Caption` below `id,label` and `IA,Cat`, is a row again, as in ab58ba4.
A first file of single rows that look like the titles above is skipped.

**Tests.** `test_single_file_that_resembles_joined_files_is_read` and the later ones in `tests/sources/test_manifest_layouts.py`.

## Columns that are renamed to numbers

`id,2024` below `id,2023`, and pandas's `id,0` below `id,label`, became inputs, and the rows after them got the first header's names. A line without a second word was always a row.
It is now judged like any other if it spells the key's name as the header does and has the same empty cells. A number resembles a name without letters only if it has its length, so `id,281` below `id,2023` stays a row.
Omitting the spelling would refuse `Word,12` in a list of lowercase words below `word,count`.

`id,0` below `id,count` and `anna,7` stays a row. Those are the bytes of a valid word list, as `id,Region` below `id,name` and `en,English` has the shapes of a valid list of languages.
The cost is that a real input with the id `id` and only numbers is refused among keys of another shape. The tests are the last two in `tests/sources/test_manifest_layouts.py`.
