import json
import re
from collections import Counter
from random import Random

import pytest

from lighttime.analysis.explain.bundle import explain_bundle
from lighttime.analysis.explain.undelivered import tabulate_undelivered
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.outcomes import Outcome
from lighttime.analysis.report.run_page import build_run_page
from lighttime.analysis.submission_table import read_submissions
from lighttime.client import Client
from lighttime.ledger import schema
from tests.support.cluster import TIMEOUT_S
from tests.support.commands import capture_command
from tests.support.finished_runs import create_run, make_lost_contact_run_config
from tests.support.live_run import make_chain_scenario, start_live_run
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)
from tests.support.small_networks import make_random_run_config


def assert_events(explanation, *expected):
    """Check that events containing the (node, text) pairs in `expected` occur in that order."""
    events = iter(explanation.events)
    for node, text in expected:
        is_found = any(event.node == node and text in event.text for event in events)
        assert is_found, f"no {text!r} at {node} in:\n{explanation.format_text()}"


def test_delivered_bundle_shows_each_hop_and_wait(failing_run):
    explanation = explain_bundle(failing_run, "images:0")
    assert_events(
        explanation,
        ("rover", "submitted and accepted"),
        ("rover", "routed to relay"),
        ("relay", "received from rover"),
        ("relay", "min for a contact"),
        ("earth", "delivered to the application"),
        ("relay", "earth signalled custody"),
    )
    assert explanation.conclusion.endswith("rover -> relay -> earth.")
    assert (explanation.outcome, explanation.cause) == ("delivered", None)


def test_expired_bundle_shows_the_outage_and_the_expiry_report(failing_run):
    assert_events(
        explain_bundle(failing_run, "images:7"),
        ("relay", "unannounced outage, T+0:25:00 to T+0:26:40"),
        ("relay", "expiry report created"),
        ("rover", "expiry report from relay delivered"),
    )


def test_fragments_repairs_and_crashes_are_events(tmp_path):
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 500, 3000, 1e6, 10, 0.2),
        [make_flow("a", "b", size=150_000)],
        crashes=[("a", 100, 30)],
        settings=["max_bundle_size=100kB"],
    )
    assert_events(
        explain_bundle(create_run(tmp_path, run_config), "flow0:0"),
        ("a", "crashed; down for 30 s"),
        ("a", "fragment 2/2: recovered"),
        ("a", "kB missing"),
        ("a", "missing segments retransmitted"),
        ("b", "delivered"),
    )


def test_wait_for_a_later_pass_is_not_a_missing_route(tmp_path):
    """The relay stores only part of the backlog, so the rest waits for the second pass."""
    contacts = []
    for start in (100, 3000):
        contacts += make_bidirectional_contacts("a", "relay", start, start + 500)
        contacts += make_bidirectional_contacts("relay", "b", start + 1000, start + 1500)
    flow = make_flow("a", "b", count=600, size=5000, interval=0.05)
    options = {"storage": {"relay": 2_000_000}, "settings": ["routing.planner=quotas"]}
    run_config = make_run_config(contacts, [flow], payload_mode="virtual", **options)
    explanation = explain_bundle(create_run(tmp_path, run_config), "flow0:599")
    assert_events(explanation, ("a", "routed to relay"), ("a", "sent to relay"), ("b", "delivered"))
    assert "no route" not in explanation.format_text()


def test_bundle_without_a_timely_route_says_so(tmp_path):
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 500, 900), [make_flow("a", "b", lifetime=100)]
    )
    assert_events(explain_bundle(create_run(tmp_path, run_config), "flow0:0"), ("a", "no route"))


@pytest.mark.parametrize("seed", range(6, 10))
def test_listing_and_explanations_agree_with_the_summary(tmp_path, seed):
    run = create_run(tmp_path, make_random_run_config(Random(seed), payload_mode="virtual"))
    counts = Counter(delivered=run.summary.bundles.delivered)
    for bundle_id, count, _, _, outcome, *_ in tabulate_undelivered(run, list(Outcome), 0).rows:
        assert explain_bundle(run, bundle_id).outcome == outcome
        counts[outcome] += int(count)
    names = [outcome.name.lower() for outcome in Outcome]
    assert counts == Counter({name: getattr(run.summary.bundles, name) for name in names})


def test_client_bundle_ids_are_explained(tmp_path):
    with start_live_run(tmp_path, make_chain_scenario()) as live_run:
        with Client(live_run.directory) as client, client.open_receiver("earth:5") as receiver:
            unread = client.submit("rover", "earth:6", b"unread")
            read = client.submit("rover", "earth:5", b"read")
            receiver.acknowledge(receiver.receive(TIMEOUT_S))
        live_run.stop()
        run = FinishedRun(live_run.directory)
        assert explain_bundle(run, read.bundle_id).outcome == "delivered"
        assert explain_bundle(run, unread.bundle_id).outcome == "held"
        page = build_run_page(run)
    assert page.callouts[0].title == "Not handed to the application at earth"
    assert page.sections[1].blocks[0].data[0]["y"][-1] == len(b"unread" + b"read")


def test_command_lists_by_outcome_and_prints_json(failing_run, capsys):
    command = ("explain", failing_run.directory)
    status, output = capture_command(capsys, *command, "--expired")
    assert (status, output.splitlines()[1].split()[0]) == (0, "images:5")
    assert capture_command(capsys, *command, "--held") == (0, "No bundle has that outcome.\n")
    _, output = capture_command(capsys, *command, "images:5", "--json", "--budget=0")
    assert json.loads(output)["outcome"] == "expired"


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["images:"], "expected FLOW:SEQUENCE"),
        (["images:" + "9" * 30], "expected FLOW:SEQUENCE"),
        (["imagse:1"], "unknown flow 'imagse'"),
        (["images:10"], "offered 10, and sequence numbers start at 0"),
        (["images:1", "--held"], "omit them or BUNDLE"),
    ],
)
def test_bad_arguments_are_input_errors(failing_run, capsys, arguments, message):
    status, output = capture_command(capsys, "explain", failing_run.directory, *arguments)
    assert status == 2
    assert message in output


def test_terminal_output_escapes_control_characters(tmp_path, capsys):
    flow = "[bold]a:1\x1b[2J"
    create_run(tmp_path, make_lost_contact_run_config(flow=flow))
    for arguments in ([], [flow], [f"{flow}:7", "--budget=0"]):
        _, output = capture_command(capsys, "explain", tmp_path, *arguments)
        assert "[bold]a:1\\x1b[2J" in output
        assert "\x1b" not in output


def test_large_submission_lists_one_fragment_by_default(tmp_path, capsys):
    flow = make_flow("a", "b", size=20_000_000)
    create_run(
        tmp_path,
        make_run_config(
            make_bidirectional_contacts("a", "b", 0, 900), [flow], payload_mode="virtual"
        ),
    )

    def list_fragments(*options):
        status, output = capture_command(capsys, "explain", str(tmp_path), "flow0:0", *options)
        assert status == 0
        assert "delivered to the application" in output
        return {int(number) for number in re.findall(r"fragment (\d+)/20", output)}

    assert list_fragments() == {20}
    assert list_fragments("--fragment", "3") == {3}
    assert list_fragments("--fragment", "0") == set(range(1, 21))
    status, output = capture_command(capsys, "explain", str(tmp_path), "flow0:0", "--fragment=21")
    assert (status, "no fragment 21: the bundle has 20" in output) == (2, True)


@pytest.mark.parametrize("has_second_relay", [True, False])
def test_path_includes_the_relay_that_returned_a_bundle(tmp_path, has_second_relay):
    """`b` returns each bundle to `a`, which often has no custody signal for it yet."""
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 4000),
        *make_bidirectional_contacts("b", "d", 0, 4000),
    ]
    contacts += [
        *make_bidirectional_contacts("a", "c", 1000, 4000),
        *make_bidirectional_contacts("c", "d", 1000, 4000),
    ]
    faults = [make_fault(*ends, 91, 4000, announced=True) for ends in ("bd", "db")]
    faults += [make_fault("a", "c", 0, 4000)] * (not has_second_relay)
    flows = [make_flow("a", "d", count=5, size=100_000, interval=0.001, start=90, lifetime=1500)]
    settings = ["ltp.aggregation_time=0s", "routing.algorithm=balanced"]
    run = create_run(tmp_path, make_run_config(contacts, flows, faults=faults, settings=settings))
    merges = run.read_records(schema.MERGE, 0)
    assert len(merges)
    path = "a -> b -> a" + " -> c -> d" * has_second_relay
    rows = read_submissions(run).select("path", "hops").unique().rows()
    assert rows == [(path, path.count("->"))]
    text = explain_bundle(run, f"flow0:{merges.first[0]}").format_text()
    assert "returned from b" in text and text.endswith(f"{path}.") == has_second_relay
