import headrace as hr


def test_traceback_of_a_long_message_keeps_its_frames_and_type(run_pipeline):
    def parse_reply(row):
        if row["item"] == 3:
            raise ValueError("unexpected reply: " + "x " * 10_000)
        return row

    _, errors = run_pipeline(hr.from_items(range(20)).map(parse_reply))

    for expected in ("in parse_reply", "ValueError: unexpected reply", "[truncated]"):
        assert expected in errors["3"]["traceback"]
