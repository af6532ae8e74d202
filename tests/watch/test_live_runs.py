"""`watch` and `report` on node processes, and the page in Chromium."""

import contextlib
import http.client
import json
import os
import re
import signal
import stat
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from urllib.parse import urlsplit

import pytest

import lighttime
from lighttime.analysis.finished_run import FinishedRun
from lighttime.ledger import schema
from lighttime.plan.constants import PRIORITY_NAMES, SECOND
from lighttime.plan.units import describe_size
from lighttime.scenario.writer import format_scenario, write_files
from lighttime.watch.server import TOKEN_PATH
from tests.support.cluster import (
    TIMEOUT_S,
    Testbed,
    get_node_pids,
    start_cluster,
    wait_for_status,
    wait_until,
)
from tests.support.observed_runs import make_busy_scenario, sum_held_sizes
from tests.support.steering import wait_for_pause

MARKUP_NODES = ("<img src=x onerror='window.injected=1'>", "<b>&amp;", "<!--<script>", "{{7*7}}")
MARKUP_FLOW = "</script><script>window.injected=1</script>"
MARKUP_DIRECTORY = "<i>run&lt;"


@contextlib.contextmanager
def start_markup_run(directory):
    scenario = replace(make_busy_scenario(MARKUP_NODES, MARKUP_FLOW, crashes=[]), name=MARKUP_FLOW)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(lighttime.run_scenario, scenario, directory, speed=400)
        try:
            yield
        finally:
            if not future.done():
                lighttime.stop_run(directory)


def send_request(url, path, method="GET", **headers):
    with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc)) as connection:
        connection.request(method, path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read()


def get_view(url):
    return json.loads(send_request(url, f"/state?{urlsplit(url).query}")[1])["view"]


def wait_for_view(url, predicate):
    return wait_until(lambda: predicate(view := get_view(url)) and view, "the page is as expected")


def get_rows(view, title):
    return next(item["table"]["rows"] for item in view["tables"] if item["table"]["title"] == title)


def pause_after(directory, seconds):
    wait_for_status(directory, "running", lambda status: status.plan_time_s > seconds)
    pause = lighttime.pause_run(directory)
    wait_for_pause(directory, pause)
    return pause.time


def wait_for_settled_view(url):
    """Wait until all samples are from the time of the pause."""

    def is_settled(view):
        time_text = view["metrics"][0]["value"]
        return "paused" in view["verdict"] and (f"{time_text} to {time_text}" in view["subtitle"])

    wait_for_view(url, is_settled)
    start_time = time.monotonic()  # the times are rounded to seconds
    return wait_for_view(url, lambda _: time.monotonic() > start_time + 2.5)


def check_view_against_ledger(view, run):
    """`run` was stopped during the pause that `view` shows."""
    plan = run.plan
    held = run.ledger.read_records(schema.HELD)
    sizes = sum_held_sizes(plan, held.select("stream", "count", "length", "state").rows())
    totals = [sum(sizes[priority, state] for state in range(6)) for priority in range(3)]
    assert totals[0] and totals[1]
    assert {row[0]: row[1] for row in get_rows(view, "Backlog by priority")} == dict(
        zip(PRIORITY_NAMES, map(describe_size, totals), strict=True)
    )
    assert {row[0]: row[1] for row in get_rows(view, "Stores")} == {
        node.name: describe_size(node.final_storage_bytes) for node in run.summary.nodes
    }
    metrics = {metric["label"]: metric for metric in view["metrics"]}
    assert metrics["Arrived"]["value"] == describe_size(run.summary.bytes.delivered)
    assert metrics["Arrived"]["detail"] == f"{run.summary.bundles.delivered:,} bundles"
    actual = run.run_config.actual
    links = actual.link[(actual.start <= run.end_time) & (run.end_time < actual.end)]
    open_links = {row[0] for row in get_rows(view, "Open links") if row[1] == "open"}
    assert open_links == set(map(plan.format_link, links))


@contextlib.contextmanager
def open_page(browser, url):
    """Yield a tab; check that it made no request to another server, and raised no error."""
    requests, errors = [], []
    with browser.new_context() as context:
        context.set_default_timeout(1000 * TIMEOUT_S)
        tab = context.new_page()
        tab.on("request", lambda request: requests.append(request.url))
        tab.on("pageerror", lambda error: errors.append(error.message))
        tab.on("console", lambda item: "Content Security" in item.text and errors.append(item.text))
        tab.goto(url)
        yield tab
    assert ({urlsplit(request).netloc for request in requests}, errors) == (
        {urlsplit(url).netloc},
        [],
    )


def test_the_page_follows_a_run_with_markup_in_its_names(browser, tmp_path):
    """Scenario files permit no markup in nodes' names, so the API starts the run."""
    directory = tmp_path / MARKUP_DIRECTORY
    with Testbed(tmp_path) as testbed, start_markup_run(directory):
        wait_for_status(directory, "running")
        command = testbed.start_command("watch", directory)
        url = wait_until(lambda: re.search(r"http\S+", command.read_output()), "it serves")[0]
        with open_page(browser, url) as tab:
            tab.wait_for_selector(".metrics strong:text-is('400x')")
            tab.wait_for_selector("figure:has-text('Deadlines at risk') td:has-text('</script>')")
            pause_after(directory, 1000)
            tab.wait_for_selector(".verdict:text-is('The run is paused.')")
            tab.wait_for_selector("figure:has-text('Recent events') td:text-is('pause')")
            stores = tab.locator("figure:has(h3:text-is('Stores'))")
            assert set(stores.locator("td:first-child").all_inner_texts()) == set(MARKUP_NODES)
            assert tab.locator("main img, main b, main script").count() == 0
            assert tab.evaluate("window.injected") is None
            assert tab.inner_text("h1") == MARKUP_FLOW
            assert tab.inner_text("header p").startswith(f"run {MARKUP_DIRECTORY} ")

            pid = get_node_pids(lighttime.open_run(directory).get_status())[MARKUP_NODES[3]]
            os.kill(pid, signal.SIGSTOP)
            try:
                stores.locator("td:text-is('silent')").wait_for()
                assert stores.locator("td").all_inner_texts()[:2] == [MARKUP_NODES[3], "-"]
                assert f"deadlines below: {MARKUP_NODES[3]}." in tab.inner_text(".notices")
                assert "\u2265" in tab.inner_text(".metrics > div:has-text('Backlog')")
            finally:
                os.kill(pid, signal.SIGCONT)
            tab.wait_for_selector(".notices", state="hidden")

            view = wait_for_settled_view(url)
            lighttime.stop_run(directory)
            check_view_against_ledger(view, FinishedRun(directory))
            tab.wait_for_selector(".verdict:has-text('The run has ended. Audit passed')")
            assert tab.locator("h3").all_inner_texts() == ["Recent events"]

            command.process.send_signal(signal.SIGINT)
            command.wait_for_exit()
            tab.wait_for_selector(".verdict:has-text('does not answer')")
            assert tab.locator(".metrics").is_hidden()


def test_the_server_needs_its_token_and_a_loopback_name(tmp_path):
    scenario = make_busy_scenario(end=5000)
    run = lighttime.run_scenario(scenario, tmp_path / "run", in_process=True, payload="virtual")
    path = run.directory / TOKEN_PATH
    with lighttime.watch_run(run.directory) as watcher:
        url, token = watcher.url, path.read_text()
        assert stat.S_IMODE(path.stat().st_mode) == 0o600
        assert url.startswith("http://127.0.0.1:") and url.endswith(f"/?token={token}")
        assert get_view(url)["verdict"].startswith("The run has ended. Audit passed")
        for target in ("/", "/state", "/state?token=", f"/?token={token[:-1]}", "/?token=%C3%A9"):
            assert send_request(url, target)[0] == 403
        target = f"/state?token={token}"
        for host in ("example.invalid", "127.0.0.1.example.invalid", ""):
            assert send_request(url, target, Host=host)[0] == 403
        assert send_request(url, target, Host="localhost:9")[0] == 200
        assert send_request(url, f"/../run.json?token={token}")[0] == 404
        assert send_request(url, target, "POST")[0] == 501
        with pytest.raises(lighttime.InputError, match="cannot listen on port"):
            lighttime.watch_run(run.directory, urlsplit(url).port)
        (run.directory / "run.json").rename(tmp_path / "run.json")
        assert not wait_for_view(url, lambda view: "cannot be read" in view["verdict"])["metrics"]
        (tmp_path / "run.json").rename(run.directory / "run.json")
    path.chmod(0o644)
    with pytest.raises(lighttime.InputError, match="only this user can read"):
        lighttime.watch_run(run.directory)
    with pytest.raises(lighttime.InputError, match="not a run directory"):
        lighttime.watch_run(tmp_path)


def test_the_page_follows_a_failover(tmp_path):
    directory = tmp_path / "run"
    with Testbed(tmp_path) as testbed:
        testbed.failover_timeout = "2 s"
        write_files(tmp_path / "scenario", format_scenario(make_busy_scenario(crashes=[])))
        daemons, launcher = start_cluster(testbed, "scenario", 3, 300)
        status = wait_for_status(directory, "running", lambda status: status.plan_time_s > 800)
        lost_host = status.nodes[0].host
        with lighttime.watch_run(directory) as watcher:
            daemons[lost_host].cut_power()
            status = wait_for_status(directory, "running", lambda s: s.nodes[0].host != lost_host)
            pause_after(directory, status.plan_time_s + 300)
            view = wait_for_settled_view(watcher.url)
        moves = [row[2] for row in get_rows(view, "Recent events") if "moved rover" in row[2]]
        assert len(moves) == 1
        assert moves[0].endswith(f"from host {lost_host} to host {status.nodes[0].host}")
        testbed.run_command("stop", "run")
        launcher.wait_for_exit()
        check_view_against_ledger(view, FinishedRun(directory))


def test_a_run_on_two_hosts_is_watched_and_reported(tmp_path):
    directory = tmp_path / "run"
    with Testbed(tmp_path) as testbed:
        write_files(tmp_path / "scenario", format_scenario(make_busy_scenario(crashes=[])))
        daemons, launcher = start_cluster(testbed, "scenario", 2, 300)
        status = wait_for_status(directory, "running", lambda status: status.plan_time_s > 800)
        assert {node.host for node in status.nodes} == {"a", "b"}
        with lighttime.watch_run(directory) as watcher:
            arguments = ("report", "run", "--backlog-out", "live.csv", "--backlog-at")
            output = testbed.run_command(*arguments, "now", "--out", "live.html")
            assert "NOT AUDITED" in output
            time_text = re.search(r'start = "(.*?)"', output)[1]
            assert "only reached" in testbed.run_command(*arguments, "1d", expected_status=2)
            pause_time = pause_after(directory, 0)
            assert "report-in-progress.html" in testbed.run_command("report", "run")
            page = (directory / "report-in-progress.html").read_text()
            assert "RUN IN PROGRESS" in page and "Audit passed" not in page
            (tmp_path / "options.toml").write_text('[[options]]\nname = "do-nothing"\n')
            parameters = lighttime.WhatIfOptions("now", 1, job_count=1)
            result = lighttime.compare_options(
                directory, tmp_path / "options.toml", tmp_path / "whatif", parameters
            )
            assert result.summary.at_s == pause_time // SECOND
            assert not {"summary.json", "ledger", "report.html"} & set(os.listdir(directory))

            daemons["b"].command.process.send_signal(signal.SIGSTOP)
            try:
                view = wait_for_view(watcher.url, lambda view: "stalled" in view["verdict"])
            finally:
                daemons["b"].command.process.send_signal(signal.SIGCONT)
            assert "Host b does not answer." in view["notices"]
            silent_names = {row[0] for row in get_rows(view, "Stores") if row[-1] == "silent"}
            assert silent_names == {node.name for node in status.nodes if node.host == "b"}
            view = wait_for_settled_view(watcher.url)
            assert ["process", "host b does not answer"] in [
                row[1:] for row in get_rows(view, "Recent events")
            ]
        testbed.run_command("stop", "run")
        launcher.wait_for_exit()
        check_view_against_ledger(view, FinishedRun(directory))
        testbed.run_command(
            "report", "run", "--backlog-out", "final.csv", "--backlog-at", time_text
        )
        assert (tmp_path / "live.csv").read_text() == (tmp_path / "final.csv").read_text()
