# Two decoders read each other's bytes

Found by: an independent test of the media stages.

## How it showed

With `fetch(mode="file")`, a stage that advanced a video and an audio decoder in turn committed other frames or samples for 6 of 40 valid files, and 29 got entries.

## Cause

Both demuxers got the same file object, and each assumed that the offset was where it had left it.

## Fix

`media/files.py` gives each decoder a reader of its own. A fetched file is duplicated with its own readahead, because two decoders would otherwise evict each other's buffer at every read. Any other file gets a view that seeks before each read.

## Cost

One more readahead buffer for each decoder. Not measured.

## Tests

`tests/media/test_shared_file.py`.
