# A resumed job of 477185e lost its decoder's options

Found by: an independent test of upgrades.

## How it showed

After the documented upgrade, a job in `--state` ignored `fps`, `size`, `sample_rate` and `window_s`, and succeeded with other rows.

## Cause

The job holds its decoder as a pickle. The attributes had been renamed, so the class defaults applied.

## Fix

`Decoder.__setstate__` maps the old names.

## Cost

None.

## Tests

`tests/media/test_released_options.py`.
