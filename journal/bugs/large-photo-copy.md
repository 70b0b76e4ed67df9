# A photo of 108 megapixels exceeded a budget that holds it twice

**Found by** an independent test of media, with `size=(224, 224)` and 768 MiB. `size=(1024, 1024)` passed.

**Cause.** Pillow does reductions by more than 20, and those of JPEG files with a color profile. It first copied the 309 MiB of pixels into its own layout of 412 MiB.

**Fix.** Pillow's horizontal pass runs on strips of 2 MiB, and its vertical pass on their result. The pixels are the same. An image that has an alpha channel is no longer copied before it is composited.

**Test.** `test_large_reduction_equals_pillow_without_a_copy_of_the_picture` in `tests/media/test_jpeg_scaling.py`.
