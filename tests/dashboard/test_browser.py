"""The page in headless Chromium."""

import re
from contextlib import closing
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect, sync_playwright

from headrace.dashboard.server import derive_dashboard_key, start_dashboard
from headrace.units import GIB
from tests.support.cluster_status import build_error, build_job, build_stage, build_worker
from tests.support.programs import require_program

CHROMIUM_ARGUMENTS = [
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-gpu",
    "--disable-quic",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--no-first-run",
]

expect.set_options(timeout=30_000)


@pytest.fixture(scope="module")
def browser():
    executable = require_program("chromium", "the system package chromium")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable, args=CHROMIUM_ARGUMENTS)
        yield browser
        browser.close()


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


def test_page_shows_progress_stages_and_memory(page, dashboard, status):
    page.goto(dashboard.url)

    expect(page.get_by_text("25% of 40,000,000 inputs")).to_be_visible()
    expect(page.get_by_text(status.jobs[0].bottleneck)).to_be_visible()
    expect(page.locator("[data-field=eta]")).to_have_text("18 h 0 min")
    expected_cells = ["embed", "", "90%", "6%", "4%", "900", "3.0 GiB", "40\u00d7", "64"]
    expect(page.locator("#stages td")).to_have_text(expected_cells)
    expect(page.locator(".worker")).to_have_count(300)
    expect(page.locator(".worker .line").last).to_have_attribute("d", re.compile(r"L100.00 75$"))
    assert "key" not in page.url
    figures = page.locator(".figures dd:visible").all()
    assert len({figure.bounding_box()["y"] for figure in figures}) == 1


def test_workers_can_be_ordered_and_filtered(page, dashboard, status):
    status.workers.extend([build_worker("z-full", 15 * GIB), build_worker("z-bad", fault="disk")])
    page.goto(dashboard.url)
    names = page.locator(".worker b")

    page.get_by_label("Order of workers").select_option("memory")
    assert names.all_text_contents()[:2] == ["z-bad", "z-full"]

    page.get_by_label("Filter workers").fill("Worker-299")
    expect(names).to_have_text(["worker-299"])


def test_markup_in_ids_and_messages_stays_text(page, dashboard, status):
    text = '"><img src=x><script>document.body.remove()</script>'
    status.workers[:] = [build_worker(text, fault=text)]
    fields = dict.fromkeys(("job_id", "table_uri", "message", "bottleneck"), text)
    status.jobs[:] = [
        build_job(stages=[build_stage(text)], recent_errors=[build_error(0, text)], **fields)
    ]

    page.goto(dashboard.url)

    for selector in (".warning", "#stages b", ".worker b", ".fault", "summary b", "pre"):
        expect(page.locator(selector)).to_contain_text(text)
    expect(page.locator("body img, body script")).to_have_count(0)


def test_update_keeps_an_expanded_error_open(page, dashboard, status):
    status.jobs[0].recent_errors.append(build_error(0, "first"))
    page.goto(dashboard.url)
    page.locator("summary").click()

    status.jobs[0].recent_errors.append(build_error(1, "second"))

    expect(page.locator("summary b")).to_have_text(["second", "first"])
    expect(page.locator("details[open] b")).to_have_text("first")


def test_earlier_job_can_be_selected(page, dashboard, status):
    status.jobs.insert(0, build_job(job_id="earlier", state="failed"))
    page.goto(dashboard.url)
    expect(page.locator("#job-state")).to_have_text("running")

    page.get_by_label("Job").select_option("earlier")

    expect(page.locator("#job-state")).to_have_text("failed")


def test_page_without_key_asks_for_it(page, dashboard, token):
    page.goto(dashboard.url.partition("#")[0])

    page.get_by_label("Dashboard key").fill(derive_dashboard_key(token))
    page.get_by_role("button").click()

    expect(page.locator("#job")).to_be_visible()


def test_page_reconnects_to_a_restarted_empty_coordinator(page, dashboard, status, token):
    page.goto(dashboard.url)
    expect(page.get_by_role("status")).to_have_text("live")
    dashboard.close()
    expect(page.get_by_role("status")).to_have_text("disconnected")
    status.jobs.clear()
    status.workers.clear()

    with closing(start_dashboard(urlsplit(dashboard.url).netloc, lambda: status, token)):
        expect(page.get_by_text("No job has been submitted.")).to_be_visible()
        expect(page.locator(".worker")).to_have_count(0)
