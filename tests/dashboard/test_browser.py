"""The page in headless Chromium."""

import re
from contextlib import closing
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest
from msgspec.structs import asdict, replace
from playwright.sync_api import expect

from headrace.dashboard.server import derive_dashboard_key, start_dashboard
from headrace.protocol.messages.status import HistoryEvent, OpenCircuit, TableStatus, WorkerRecord
from headrace.table.reading import inspection
from headrace.units import GIB
from tests.support.cluster_status import build_error, build_job, build_stage, build_worker
from tests.support.table_jobs import commit_positions, start_job


@pytest.fixture
def page(browser, dashboard):
    """A page that must raise no script error and request nothing from another origin."""
    errors, hosts = [], set()
    with browser.new_page() as page:
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: hosts.add(urlsplit(request.url).netloc))
        yield page
    assert errors == []
    assert hosts == {urlsplit(dashboard.url).netloc}


@pytest.fixture
def add_error(status, monkeypatch):
    """Adds an entry to the first job's error table, whose rows replace those of a real table."""
    rows = []
    snapshot = SimpleNamespace(iterate_error_entries=lambda: list(rows))
    monkeypatch.setattr(inspection, "TableSnapshot", lambda _: snapshot)

    def add_entry(text, **fields):
        rows.append(asdict(build_error(len(rows), text)) | fields)
        status.jobs[0] = replace(status.jobs[0], error_count=len(rows))

    return add_entry


def test_page_shows_progress_stages_and_memory(page, dashboard, status):
    page.goto(dashboard.url)

    expect(page.get_by_text("25% of 40,000,000 inputs")).to_be_visible()
    expect(page.get_by_text(status.jobs[0].bottleneck)).to_be_visible()
    expect(page.locator("[data-key=ETA] dd")).to_have_text("18 h 0 min")
    figures = page.locator(".figures dd:visible").all()
    assert len({figure.bounding_box()["y"] for figure in figures}) == 1
    expected_cells = ["embed", "", "90%", "6%", "4%", "900", "3.0 GiB", "40\u00d7", "64"]
    expect(page.locator("#stages td")).to_have_text(expected_cells)
    expect(page.locator(".worker")).to_have_count(300)
    expect(page.locator(".worker .line").last).to_have_attribute("d", re.compile(r"L100.00 75$"))
    expect(page.locator(".worker").first).to_contain_text("Peak 4.0 GiB of 16.0 GiB (25%)")
    assert "key" not in page.url


def test_workers_can_be_ordered_and_filtered(page, dashboard, status):
    status.workers.extend([build_worker("z-full", 15 * GIB), build_worker("z-bad", fault="disk")])
    page.goto(dashboard.url)
    names = page.locator(".worker b")

    page.get_by_label("Order of workers").select_option("peak")
    assert names.all_text_contents()[:2] == ["z-bad", "z-full"]

    page.get_by_label("Filter workers").fill("Worker-299")
    expect(names).to_have_text(["worker-299"])


def test_markup_in_ids_and_messages_stays_text(page, dashboard, status, history, add_error):
    text = '"><img src=x><script>document.body.remove()</script>'
    status.workers[:] = [build_worker(text, fault=text, job_id=text)]
    fields = dict.fromkeys(("job_id", "table_uri", "message", "bottleneck"), text)
    status.jobs[:] = [build_job(stages=[build_stage(text)], **fields), build_job()]
    history.events.append(HistoryEvent(time_s=0, kind="worker_lost", text=text))
    add_error(text)

    page.goto(dashboard.url)

    selectors = ["#job .warning", "#stages b", ".worker b", ".fault", "#events", "#jobs", "pre"]
    for selector in selectors:
        expect(page.locator(selector)).to_contain_text(text)
    expect(page.locator("body img, body script")).to_have_count(0)


def test_errors_are_grouped_and_searchable_and_stay_open(page, dashboard, add_error):
    for index in range(30):
        add_error("corrupt", input_id=f"clip-{index}", traceback=f"traceback {index}")
    page.goto(dashboard.url)
    page.locator(".group > summary").click()
    page.get_by_text("clip-3", exact=True).click()

    add_error("missing")

    expect(page.locator(".group > summary b")).to_have_text(["30", "1"])
    expect(page.get_by_text("traceback 3")).to_be_visible()
    page.get_by_label("Search errors").fill("CLIP-29")
    expect(page.locator(".entries summary")).to_have_text(["clip-29"])


def test_lost_worker_and_incident_stay_on_the_page(page, dashboard, history):
    history.workers.append(
        WorkerRecord(worker_id="z-dead", state="lost", memory_bytes=4 * GIB, peak_bytes=3 * GIB)
    )
    history.events.append(HistoryEvent(time_s=0, kind="store_outage", text="503", duration_s=27))

    page.goto(dashboard.url)

    expect(page.locator(".worker").first).to_contain_text(re.compile(r"z-deadlost.*75%", re.S))
    expect(page.locator("#events")).to_contain_text("503 (lasted 27 s)")


def test_each_job_has_a_link_that_the_keyboard_reaches(page, dashboard, status):
    status.jobs.insert(0, build_job(job_id="earlier", state="failed"))
    page.goto(dashboard.url)
    expect(page.locator("#job-state")).to_have_text("running")

    for key in ("Tab", "Tab", "Tab", "Enter"):
        page.keyboard.press(key)
    page.reload()

    expect(page.locator("#job-state")).to_have_text("failed")
    expect(page.locator("[data-key=ETA]")).to_have_count(0)


def test_nothing_is_clipped_on_a_phone(page, dashboard, status, add_error):
    name = "long-host-name" * 8
    status.workers[:] = [build_worker(name)]
    status.jobs.append(build_job(job_id="next", table_uri=f"s3://{name}"))
    add_error(name)
    page.set_viewport_size({"width": 360, "height": 740})
    page.goto(dashboard.url)
    page.locator(".group > summary").click()
    page.locator(".entries summary").click()

    clipped = page.evaluate(
        """[...document.querySelectorAll("html, main *:not(svg, svg *, input, select)")]
           .filter((item) => item.clientWidth && item.scrollWidth > item.clientWidth + 1)
           .map((item) => item.outerHTML.slice(0, 80))"""
    )
    assert clipped == []


@pytest.mark.slow
def test_page_asks_for_the_key_and_reports_a_wrong_one(page, dashboard, token):
    page.goto(dashboard.url.partition("#")[0])

    page.get_by_label("Dashboard key").fill("wrong")
    page.keyboard.press("Enter")
    expect(page.get_by_role("alert")).to_have_text("The coordinator refused this key.")
    page.get_by_label("Dashboard key").fill(derive_dashboard_key(token))
    page.keyboard.press("Enter")

    expect(page.locator("#job")).to_be_visible()


@pytest.mark.slow
def test_page_marks_stale_values_and_reconnects(page, dashboard, status, source, token):
    page.goto(dashboard.url)
    expect(page.get_by_role("status")).to_have_text("live")
    dashboard.close()
    expect(page.get_by_role("status")).to_have_text("disconnected")
    expect(page.get_by_role("alert")).to_contain_text("The values below are stale")
    status.jobs.clear()
    status.workers.clear()

    with closing(start_dashboard(urlsplit(dashboard.url).netloc, source, token)):
        expect(page.get_by_text("No job has been submitted.")).to_be_visible()
        expect(page.locator(".worker")).to_have_count(0)


def test_waiting_job_shows_its_held_inputs_and_no_rate(page, dashboard, status):
    circuit = OpenCircuit(stage="embed", held_input_count=54, duration_s=30, error="refused")
    status.jobs[0] = build_job(is_waiting=True, open_circuits=[circuit])

    page.goto(dashboard.url)

    expect(page.locator("#job-state")).to_have_text("waiting")
    expect(page.get_by_text("54 held for stage embed")).to_be_visible()
    expect(page.locator("[data-key='Inputs/s'] dd")).to_have_text("\u2013")


def test_url_ids_keep_their_query_and_have_one_row_each(page, dashboard, add_error):
    for query in ("id=1003", "id=1004&sig=first", "id=1004&sig=second"):
        add_error("corrupt", input_id=f"https://host/image?{query}")
    page.goto(dashboard.url)
    expect(page.locator(".entries summary")).to_have_count(3)

    add_error("corrupt", input_id="https://host/image?id=1005")

    queries = ["id=1003", *["id=1004&sig=[redacted]"] * 2, "id=1005"]
    expected_ids = [f"https://host/image?{query}" for query in queries]
    expect(page.locator(".entries summary")).to_have_text(expected_ids)


def test_watched_job_stays_selected_when_it_ends(page, dashboard, status):
    page.goto(dashboard.url)
    expect(page.locator("#job-state")).to_have_text("running")

    status.jobs[:] = [build_job(state="failed"), build_job(job_id="next")]

    expect(page.locator("#job-state")).to_have_text("failed")


def test_unknown_job_in_the_link_is_reported(page, dashboard):
    page.goto(f"{dashboard.url}&job=absent")

    expect(page.get_by_text("The coordinator has no job with the id absent.")).to_be_visible()
    expect(page.locator("#job")).to_be_hidden()
    expect(page.get_by_role("link", name="weekly")).to_be_visible()


def test_job_with_an_unreadable_table_shows_no_errors_of_another(page, dashboard, status, tmp_path):
    commit_positions(start_job(tmp_path), tmp_path, errors=[0])
    status.jobs[:] = [
        build_job(table_uri=str(tmp_path), error_count=1),
        build_job(job_id="unreadable", table_uri=str(tmp_path / "absent"), error_count=1),
    ]
    page.goto(dashboard.url)
    expect(page.locator(".group")).to_have_count(1)

    page.get_by_role("link", name="unreadable").click()

    expect(page.get_by_text("Cannot read the error table")).to_be_visible()
    expect(page.locator(".group")).to_have_count(0)


def test_selected_job_shows_only_its_workers_and_their_peaks(page, dashboard, status, history):
    status.workers[:] = [
        replace(build_worker("joining", GIB), peak_bytes=15 * GIB),
        build_worker("moved", 15 * GIB, job_id="next"),
        build_worker("unrelated", job_id="next"),
    ]
    history.workers.append(
        WorkerRecord(worker_id="moved", state="moved", memory_bytes=16 * GIB, peak_bytes=2 * GIB)
    )

    page.goto(dashboard.url)

    expect(page.locator(".worker b")).to_have_text(["joining", "moved"])
    expect(page.locator(".worker")).to_contain_text(["Peak 1.0 GiB", "Peak 2.0 GiB"])
    page.get_by_label("Show workers outside this job").check()
    expect(page.locator(".worker")).to_have_count(3)


def test_repeated_work_that_was_not_counted_is_shown_as_unknown(page, dashboard, status, history):
    status.jobs[0] = build_job(repeated_count=3, has_uncounted_repeats=True)
    history.events.append(HistoryEvent(time_s=0, kind="worker_lost", text="", repeated_count=None))

    page.goto(dashboard.url)

    expect(page.locator("#events")).to_contain_text("an unknown number of started inputs")
    expect(page.locator("[data-key='Inputs run again'] dd")).to_have_text("unknown, ≥ 3")


def test_search_for_a_whole_id_with_a_hidden_part_finds_only_its_entry(page, dashboard, add_error):
    ids = [f"https://host/get?asset={index}50e8400-e29b-41d4-a716-446655440000" for index in "123"]
    for index, input_id in enumerate(ids):
        add_error("corrupt", input_id=input_id, traceback=f"traceback {index}")
    page.goto(dashboard.url)
    expect(page.locator(".entries summary")).to_have_count(3)

    page.get_by_label("Search errors").fill(ids[1])

    expect(page.locator(".entries summary")).to_have_text([ids[1]])
    expect(page.locator(".entries pre")).to_contain_text("traceback 1")
    page.get_by_label("Search errors").fill(ids[1][:-1])
    expect(page.locator(".entries summary")).to_have_count(0)


def test_title_of_a_group_is_short_and_its_entry_has_the_whole_message(page, dashboard, add_error):
    message = "word " * 399 + "end"
    add_error("corrupt", message=message, traceback="")

    page.goto(dashboard.url)

    expect(page.locator("[data-field=cause]")).to_have_text(f"corrupt: {message[:240]}…")
    expect(page.locator(".entries pre")).to_contain_text(message)


def test_showing_more_entries_moves_the_focus_to_the_first_new_one(page, dashboard, add_error):
    for index in range(30):
        add_error("corrupt", input_id=f"clip-{index}")
    page.goto(dashboard.url)
    page.locator(".group > summary").click()

    page.get_by_role("button", name="Show more").press("Enter")

    expect(page.get_by_text("clip-20", exact=True)).to_be_focused()


def test_copied_id_keeps_a_no_break_space(page, dashboard, add_error):
    add_error("corrupt", input_id="first\u00a0second")
    page.goto(dashboard.url)
    page.locator(".group > summary").click()
    page.locator(".entries summary").select_text()

    page.keyboard.press("Control+C")
    page.get_by_label("Filter workers").press("Control+V")

    assert page.get_by_label("Filter workers").input_value() == "first\u00a0second"


def test_blank_memory_chart_says_why(page, dashboard, status, history):
    notice = page.get_by_text("the workers of this job have left or serve another")
    page.goto(dashboard.url)
    expect(page.locator(".worker")).to_have_count(300)
    expect(notice).to_have_count(0)

    status.workers[:] = [build_worker("worker-0", job_id="next")]
    history.workers.append(WorkerRecord(worker_id="worker-0", state="finished", memory_bytes=GIB))

    expect(notice).to_be_visible()


def test_tree_and_tables_fit_on_a_phone(page, dashboard, status, add_error):
    tables = {f"s3://bucket/{letter * 90}": TableStatus(error_count=1) for letter in "ab"}
    stage = replace(build_stage("embed"), fork_count=3, starts_branch=True, table_indexes=(0, 1))
    status.jobs[0] = build_job(table_uri=min(tables), table_statuses=tables, stages=[stage])
    add_error("corrupt")
    page.set_viewport_size({"width": 360, "height": 740})

    page.goto(dashboard.url)

    expect(page.locator(".group")).to_have_count(1)
    expect(page.locator("#tables tr")).to_have_count(2)
    assert page.evaluate("document.documentElement.scrollWidth") == 360


def test_redacted_ids_have_different_tags(page, dashboard, add_error):
    for query in ("sig=first", "sig=second", "id=3"):
        add_error("corrupt", input_id=f"https://host/image?{query}")
    page.goto(dashboard.url)
    summaries = page.locator(".entries summary")
    expect(summaries).to_have_count(3)

    first, second, plain = summaries.evaluate_all(
        "items => items.map((item) => getComputedStyle(item, '::after').content)"
    )

    assert re.search("#[0-9a-f]{8}", first) and re.search("#[0-9a-f]{8}", second)
    assert (first != second, plain) == (True, "none")
    assert "sig=first" not in page.content()
