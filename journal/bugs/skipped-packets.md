# A clip with a damaged packet header was committed without some frames

**Found by** an independent review of the journal, and by a test whose offsets moved.

**Symptom.** An ASF file with 2,048 zeros from the seventh byte of a data packet gave 21 of 25 frames, and no error.

**Cause.** FFmpeg skips invalid payloads without a message, and only the first byte of each packet was checked.

**Fix.** `validation/asf_packets.py` follows the payloads: they must fill their packet, belong to a declared stream, and complete each media object.

**Test.** `test_zeroed_asf_payload_headers_never_give_a_short_result` in `tests/media/test_damaged_files.py`.
