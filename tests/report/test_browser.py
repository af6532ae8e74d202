"""Opens the reports in Chromium."""

import contextlib
import shlex
from dataclasses import replace

import pytest

from lighttime.analysis.compare import Comparison
from lighttime.analysis.report.comparison_page import build_comparison_page
from lighttime.analysis.report.page import Section, write_page
from lighttime.analysis.report.run_page import build_run_page
from lighttime.analysis.text_table import TextTable
from lighttime.plan.units import describe_size
from tests.support.cluster import TIMEOUT_S
from tests.support.finished_runs import add_epoch, create_run, make_lost_contact_run_config
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

MARKUP_NODES = ("<!--<script>", "<b>%{x}&amp;</b>", "<a href='#x'>a</a>")
MARKUP_NAME = '</script></title><img src=x onerror="window.injected=1">\'$(id) {{7*7}}'
MARKUP_DIRECTORY = "<i>run&lt;"
GET_TIME_RANGES = "timeCharts.map(getTimeRange)"


@contextlib.contextmanager
def open_report(browser, page, directory, **options):
    """Yield a tab that shows `page`; check that it made no request and logged no error."""
    path = directory / "report.html"
    write_page(page, path)
    requests, errors = [], []
    with browser.new_context(offline=True, **options) as context:
        context.set_default_timeout(1000 * TIMEOUT_S)
        tab = context.new_page()
        tab.on("request", lambda request: requests.append(request.url))
        tab.on("pageerror", lambda error: errors.append(error.message))
        tab.on("console", lambda message: message.type == "error" and errors.append(message.text))
        tab.goto(path.as_uri())
        tab.wait_for_selector("body[data-rendered]")
        yield tab
    assert (requests, errors) == ([path.as_uri()], [])


def test_report_draws_its_charts_and_zooms_them_together(browser, failing_run, tmp_path):
    with open_report(browser, build_run_page(failing_run), tmp_path) as tab:
        assert "NOT delivered: 250 kB of 500 kB" in tab.inner_text(".verdict")
        assert tab.inner_text(".callout[open] b") == "Lost contact on relay->earth"
        assert tab.locator(".chart:has(.trace path)").count() == 7
        full_range = tab.evaluate(GET_TIME_RANGES)[0]
        plot_area = tab.locator("figure:has-text('Contacts: planned') .nsewdrag")
        plot_area.scroll_into_view_if_needed()
        box = plot_area.bounding_box()
        y = box["y"] + box["height"] / 2
        tab.mouse.move(box["x"] + box["width"] / 4, y)
        tab.mouse.down()
        tab.mouse.move(box["x"] + box["width"] / 2, y, steps=3)
        tab.mouse.up()
        origin_ticks = tab.locator("#section-2 .xtick").get_by_text("0 min", exact=True)
        origin_ticks.first.wait_for(state="detached")
        expected = pytest.approx([full_range[1] / 4, full_range[1] / 2], rel=0.02)
        assert tab.evaluate(GET_TIME_RANGES) == [expected] * 4
        tab.locator("[data-title='Reset axes']").first.click()
        origin_ticks.nth(3).wait_for()
        assert tab.evaluate(GET_TIME_RANGES) == [full_range] * 4


def test_slider_cursor_and_tables_respond(browser, tmp_path):
    page = build_run_page(create_run(tmp_path / "run", add_epoch(make_lost_contact_run_config())))
    rows = [(f"row{index}", describe_size(index**3)) for index in range(1000)]
    table = TextTable("Long", ("name", "size"), rows)
    page = replace(page, sections=[*page.sections, Section("Extra", [table])])
    with open_report(browser, page, tmp_path, timezone_id="Asia/Tokyo") as tab:
        network = tab.locator(".network")
        network.locator("[type=range]").fill("0")
        assert network.locator("output").inner_text().startswith("2030-01-01T00:00:00Z to")
        assert "relay->earth" not in network.locator("aside").inner_text()
        network.locator("[type=range]").fill("-1")
        network.locator("[type=search]").fill("EARTH")
        assert "relay->earth" in network.locator("aside").inner_text()
        assert "rover" not in network.locator("aside").inner_text()

        plot_area = tab.locator("figure:has-text('Storage against') .nsewdrag")
        plot_area.hover()
        box = plot_area.bounding_box()
        positions = [cursor.bounding_box()["x"] for cursor in tab.locator(".time-cursor").all()]
        assert positions == [pytest.approx(box["x"] + box["width"] / 2, abs=2)] * 4
        assert tab.evaluate(GET_TIME_RANGES)[0][0] == 0

        figure = tab.locator("figure:has(h3:text-is('Long'))")
        figure.get_by_role("button", name="size").click()
        assert figure.locator("td").first.inner_text() == "row999"
        figure.locator("input").fill("row777")
        assert figure.locator("td").all_inner_texts() == ["row777", "469 MB"]
        assert figure.locator("output").inner_text() == "1 of 1,000 rows"


def test_page_fits_a_narrow_window_and_prints_every_row(browser, failing_run, tmp_path):
    page = build_run_page(failing_run)
    table = TextTable("Long", ("name",), [(f"row{index}",) for index in range(450)])
    page = replace(page, sections=[*page.sections, Section("Extra", [table])])
    with open_report(browser, page, tmp_path) as tab:
        rows = tab.locator("figure:has(h3:text-is('Long')) tbody tr")
        tab.emulate_media(media="print")
        tab.evaluate("dispatchEvent(new Event('beforeprint'))")
        assert rows.all_text_contents() == [name for (name,) in table.rows]
        assert tab.locator("pre").evaluate("element => element.checkVisibility()")
        tab.evaluate("dispatchEvent(new Event('afterprint'))")
        assert rows.count() == 100

        tab.emulate_media(media="screen")
        for width in (690, 400):
            tab.set_viewport_size({"width": width, "height": 800})
            for evidence in tab.locator(".callout ul").all():
                assert evidence.bounding_box()["width"] > 0.75 * width


@pytest.mark.parametrize("is_comparison", [False, True])
def test_names_stay_text(browser, failing_run, tmp_path, is_comparison):
    run_config = replace(make_lost_contact_run_config(MARKUP_NODES, MARKUP_NAME), name=MARKUP_NAME)
    run = create_run(tmp_path / MARKUP_DIRECTORY, run_config)
    if is_comparison:
        page = build_comparison_page(Comparison([run, failing_run]))
    else:
        page = build_run_page(run)
    # The escaping must suffice without the content security policy.
    with open_report(browser, page, tmp_path, bypass_csp=True) as tab:
        assert tab.evaluate("window.injected") is None
        assert tab.locator("img, main a, main i").count() == 0
        assert MARKUP_NAME in tab.inner_text("header")
        assert MARKUP_NAME in tab.locator("td").all_text_contents()
        labels = "\n".join(tab.locator(".chart text").all_text_contents())
        for name in (*MARKUP_NODES, *[MARKUP_DIRECTORY] * is_comparison):
            assert name in labels
        command = shlex.split(tab.locator(".callout code").first.inner_text())
        assert command == ["lighttime", "explain", str(run.directory), f"{MARKUP_NAME}:7"]


@pytest.mark.parametrize("has_epoch", [False, True])
def test_cursor_shows_the_drawn_time_after_zooming_out(browser, failing_run, tmp_path, has_epoch):
    run = failing_run
    if has_epoch:
        run = create_run(tmp_path / "run", add_epoch(run.run_config))
    with open_report(browser, build_run_page(run), tmp_path) as tab:
        full_ranges = tab.evaluate(GET_TIME_RANGES)
        figure = tab.locator("figure:has-text('Offered against')")

        def read_cursor():
            figure.locator(".nsewdrag").hover(position={"x": 100, "y": 100})
            return figure.locator(".time-cursor").get_attribute("data-time")

        expected = read_cursor()
        figure.locator("[data-title='Zoom out']").click()
        assert read_cursor() == expected
        assert tab.evaluate(GET_TIME_RANGES) == full_ranges


@pytest.mark.parametrize(
    "cells",
    [
        ["-", "500ms", "90", "10min", "33 min", "33 min 20 s", "1h30m", "2h", "1d", "1 week"],
        ["0 B", "1kB", "1KiB", "1,500 kB", "770 MB", "1.14 GB", "unlimited"],
        ["-12%", "-3%", "0%", "<0.1%", "0.1%", "+7%", "2e1"],
        ["relay2", "relay10", "rover"],
    ],
)
def test_any_column_sorts_by_value(browser, failing_run, tmp_path, cells):
    table = TextTable("Sorted", ("value",), [(cell,) for cell in sorted(cells)])
    page = replace(build_run_page(failing_run), sections=[Section("Extra", [table])])
    with open_report(browser, page, tmp_path) as tab:
        tab.get_by_role("button", name="value").click()
        assert tab.locator("td").all_inner_texts() == cells


def test_whole_run_includes_transmissions_after_the_time_axis(browser, tmp_path):
    settings = ["timers.policy=fixed", "timers.round_trip=100s", "ltp.max_retries=50"]
    flows = [make_flow("a", "b", size=100_000)]
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 9000, 1e6, 1000), flows, settings=settings
    )
    run = create_run(tmp_path / "run", run_config)
    with open_report(browser, build_run_page(run), tmp_path) as tab:
        text = tab.locator(".network aside").inner_text()
    for link in run.summary.links:
        assert describe_size(link.sent_bytes) in text
