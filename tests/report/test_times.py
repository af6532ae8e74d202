"""When each submission arrived or will arrive, and by which path."""

import json
import re
from datetime import UTC, datetime
from random import Random

import numpy as np
import polars as pl
import pytest

from lighttime.analysis import submission_table
from lighttime.analysis.explain.bundle import explain_bundle
from lighttime.analysis.explain.history import _describe_copy_record, list_events
from lighttime.analysis.report.run_page import build_run_page
from lighttime.analysis.submission_table import read_submissions
from lighttime.client import Client
from lighttime.ledger import schema
from lighttime.plan.constants import SECOND
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from tests.support.commands import capture_command
from tests.support.finished_runs import add_epoch, create_run, make_lost_contact_run_config
from tests.support.live_run import start_live_run
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_flow,
    make_run_config,
    make_scenario,
)
from tests.support.small_networks import make_random_run_config


@pytest.fixture(scope="module")
def listed_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("listed")
    windows = {("a", "relay"): "0,3000", ("relay", "b"): "1000,3000"}
    (directory / "plan.csv").write_text(
        "from,to,start,end,rate_bps,delay\n"
        + "".join(f"{x},{y},{w},1e6,1\n{y},{x},{w},1e6,1\n" for (x, y), w in windows.items())
    )
    (directory / "list.csv").write_text(
        "time,source,destination,size,priority,lifetime,flow,name\n"
        "10,a,b,2500000,bulk,2000,science,panorama\n"
        "20,a,b,700,bulk,100,science,thumbnail\n"
        "1500,relay,b,300,bulk,2000,science,map\n"
    )
    (directory / "scenario.toml").write_text(
        "epoch = 2031-03-03T00:00:00Z\n"
        '[files]\nplanned_contacts = "plan.csv"\nsubmissions = "list.csv"'
    )
    run_config = build_run_config(load_scenario(directory), payload_mode="virtual")
    return create_run(directory / "run", run_config)


def test_submission_table_has_names_times_and_paths(listed_run, tmp_path, capsys):
    for name in ("table.csv", "table.parquet", "table.csv"):
        command = ("report", listed_run.directory, "--submissions", tmp_path / name)
        assert capture_command(capsys, *command)[0] == 0
    frame = pl.read_parquet(tmp_path / "table.parquet")
    assert frame.select("name", "size", "outcome", "hops", "path").rows() == [
        ("panorama", 2_500_000, "delivered", 2, "a -> relay -> b"),
        ("thumbnail", 700, "expired", 0, "a"),
        ("map", 300, "delivered", 1, "relay -> b"),
    ]
    assert frame["deadline"][1] == datetime(2031, 3, 3, 0, 2, tzinfo=UTC)
    assert frame["latency_s"][0] == pytest.approx(990 + 20 + 2, abs=2)
    assert ",2031-03-03T00:00:20.000Z,," in (tmp_path / "table.csv").read_text()


def test_submission_table_replaces_no_other_file(listed_run, capsys):
    for name, message in (("list.csv", "the file exists"), ("list.xlsx", "ends in .csv")):
        path = listed_run.directory.parent / name
        status, output = capture_command(
            capsys, "report", listed_run.directory, "--submissions", path
        )
        assert status == 2 and message in output


@pytest.mark.parametrize("seed", range(3))
def test_submission_table_agrees_with_single_explanations(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(submission_table, "_BATCH_SIZE", 7)
    run = create_run(tmp_path, make_random_run_config(Random(seed), payload_mode="virtual"))
    frame = read_submissions(run)
    assert (len(frame), frame["size"].sum()) == (
        run.summary.bundles.offered,
        run.summary.bytes.offered,
    )
    assert frame["delivered"].count() == run.summary.bundles.delivered
    for row in frame.unique(["outcome", "path"], maintain_order=True).head(4).to_dicts():
        explanation = explain_bundle(run, f"{row['flow']}:{row['sequence']}")
        assert explanation.outcome == row["outcome"]
        assert not row["delivered"] or f": {row['path']}." in explanation.conclusion


def test_flow_explanation_lists_the_slowest_delivery_first(listed_run, capsys):
    _, output = capture_command(capsys, "explain", listed_run.directory, "science")
    assert output.startswith("science: 3 submissions (2.5 MB), 2 delivered (66.7%), 1 expired")
    rows = output.split("Slowest deliveries:\n")[1].splitlines()[1:3]
    assert [re.split("  +", row)[1] for row in rows] == ["panorama", "map"]
    assert explain_bundle(listed_run, rows[0].split("  ")[0]) == explain_bundle(
        listed_run, "panorama"
    )


def test_listed_submissions_are_diagnosed_and_charted(listed_run):
    assert "lives 1.67 min" in explain_bundle(listed_run, "thumbnail").cause.evidence[0]
    page = build_run_page(listed_run)
    assert page.callouts[0].impact == "700 B expired; 33.3% of science (1 of 3 bundles)"
    assert page.sections[1].blocks[0].data[0]["y"][-1] == 2_501_000


def test_plan_with_an_epoch_shows_only_utc(tmp_path, capsys):
    run = create_run(tmp_path, add_epoch(make_lost_contact_run_config()))
    texts = [str(build_run_page(run))]
    for arguments in ([], ["images"], ["images:7"]):
        texts.append(capture_command(capsys, "explain", tmp_path, "--budget=0", *arguments)[1])
    for text in texts:
        assert re.search(r"2030-01-01T00:\d\d:\d\dZ", text) and "T+" not in text


def test_route_choice_names_its_reason_and_the_alternative(tmp_path):
    contacts = [
        *make_bidirectional_contacts("a", "early", 0, 9000),
        *make_bidirectional_contacts("early", "b", 1000, 9000),
    ]
    contacts += [
        *make_bidirectional_contacts("a", "late", 0, 9000),
        *make_bidirectional_contacts("late", "b", 4600, 9000),
    ]
    run = create_run(tmp_path, make_run_config(contacts, [make_flow("a", "b")]))
    first, second = (
        event.text for event in explain_bundle(run, "flow0:0").events if "why:" in event.text
    )
    assert first.endswith("; on idle links it would arrive 1 h later via late")
    assert second == "  why: no other onward neighbor has a planned route"


@pytest.mark.parametrize(("arrival", "expected"), [(99, False), (101, True)])
def test_projection_in_the_past_is_omitted(listed_run, arrival, expected):
    record = {"kind": schema.QUEUE, "time": 100 * SECOND, "peer": 0, "reason": schema.QUEUED_NEW}
    record["projected_arrival"] = arrival * SECOND
    assert ("projected delivery" in _describe_copy_record(listed_run, record, 0, 0)) == expected


@pytest.mark.parametrize(("arrival", "expected"), [(500, False), (1001, True)])
def test_projection_that_the_next_hop_cannot_achieve_is_omitted(listed_run, arrival, expected):
    """The relay's first contact with the destination starts at 1,000 s."""
    relay, destination = map([node.name for node in listed_run.plan.nodes].index, ("relay", "b"))
    record = {"kind": schema.QUEUE, "node": 0, "row": 0, "time": 100 * SECOND, "peer": relay}
    record |= {"stream": 0, "link_mask": 1, "basis": 0, "reason": schema.QUEUED_NEW}
    record["projected_arrival"] = arrival * SECOND
    events = list_events(listed_run, [record], [0], destination)
    assert ("projected delivery" in str(events)) == expected


def test_storage_of_a_source_counts_from_the_submission(tmp_path):
    flow = make_flow("a", "b", size=1000, count=3, interval=100)
    run_config = make_run_config(make_bidirectional_contacts("a", "b", 3000, 9000), [flow])
    run = create_run(tmp_path, run_config)
    assert run.read_records(schema.ACCEPT, 0).time.max() > 300 * SECOND
    peaks = run.find_peak_storage(0, np.array([10, 20, 150, 250, 2999, 4000, 5000]) * SECOND)
    assert peaks.tolist() == [1256 * count for count in (1, 2, 3, 3, 3, 0)]


@pytest.mark.parametrize(("storage", "final_count"), [(10_000_000, 8), (500_000, 4)])
def test_storage_of_a_source_has_the_accepted_submissions_of_a_retry_flow(
    tmp_path, storage, final_count
):
    flow = make_flow("a", "b", size=100_000, count=8, interval=200, retry=True)
    contacts = make_bidirectional_contacts("a", "b", 30_000, 90_000)
    run = create_run(tmp_path, make_run_config(contacts, [flow], storage={"a": storage}))
    peaks = run.find_peak_storage(0, np.array([0, 100, 300, 500, 2000]) * SECOND)
    assert (peaks // 100_000).tolist() == [1, 2, 3, final_count]


def test_live_run_projects_the_arrival(tmp_path, capsys):
    contacts = [*make_bidirectional_contacts("a", "relay", 500_000, 501_000)]
    contacts += make_bidirectional_contacts("relay", "b", 900_000, 901_000, 1e6, 600)
    with start_live_run(
        tmp_path, make_scenario(contacts, [make_flow("a", "b", count=2, interval=0.001)])
    ) as live_run:
        with Client(live_run.directory) as client:
            bundle_id = client.submit("a", "b:5", b"data", lifetime="1 d").bundle_id
        _, output = capture_command(capsys, "explain", live_run.directory, bundle_id, "--json")
        _, flow_output = capture_command(capsys, "explain", live_run.directory, "flow0:1")
        status, error = capture_command(capsys, "explain", live_run.directory, "client/b/a:0")
    result = json.loads(output)
    assert result["outcome"] == "in_transit"
    assert result["projected_arrival_ns"] == pytest.approx(900_601 * SECOND, abs=SECOND)
    assert "a has custody" in result["conclusion"] and "expires before" in result["conclusion"]
    assert "Projected arrival at b: T+250:10:01" in flow_output
    assert status == 2 and "has not recorded" in error
