"""Opens the page of `lighttime whatif` in Chromium."""

from lighttime.tuner.whatif.page import build_page
from tests.report.test_browser import open_report
from tests.support.whatif import OPTIONS, build_rover_scenario, compare_inline


def test_page_shows_the_options_risks_margins_and_volume(browser, tmp_path):
    scenario, name = build_rover_scenario(), "<b>%{x}&amp;"
    options = [OPTIONS[0], OPTIONS[1] | {"name": name}, OPTIONS[2]]
    result = compare_inline(scenario, options, tmp_path / "out", seed_count=3)
    with open_report(browser, build_page(result, scenario.plan, "hour"), tmp_path) as tab:
        assert tab.inner_text(".verdict").startswith(f"{name} is best")
        assert tab.locator(".chart:has(.trace path)").count() == 4
        assert tab.locator(".legendtext").all_text_contents() == [name, "failed", "drop"] * 2
        row = tab.locator("figure:has-text('Chance of being on time') tr:has-text('image-7') td")
        expected = ["image-7", "1 MB", "2030-01-01T05:00:00Z", "100%", "0%", "dropped"]
        assert row.all_inner_texts() == expected
