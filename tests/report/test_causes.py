from collections import Counter
from dataclasses import replace
from pathlib import Path
from random import Random

import pytest

from lighttime.analysis.explain.bundle import explain_bundle
from lighttime.analysis.explain.causes import list_findings
from lighttime.analysis.plan_deviations import list_deviations, list_run_warnings
from lighttime.analysis.report.run_page import build_run_page
from lighttime.plan.constants import EXPEDITED
from lighttime.protocol.routing.cgr import ContactGraphRouter
from lighttime.scenario.generators import failures
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from tests.support.finished_runs import create_run
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)
from tests.support.small_networks import make_random_run_config

LINK = make_bidirectional_contacts("a", "b", 0, 3000)
LATE_LINK = make_bidirectional_contacts("a", "b", 1000, 3000)

WITHOUT_COPIES = ["routing.algorithm=sabr"]  # `balanced` repeats blocks that it cannot repair


def assert_leading_cause(run, title, text):
    finding = list_findings(run, 3)[0]
    assert finding.advice.title == title
    assert text in " ".join(finding.advice.evidence)
    if finding.example:
        assert explain_bundle(run, finding.example).cause == finding.advice


@pytest.mark.parametrize(
    ("name", "scale", "title", "text"),
    [
        (
            "timer-storm",
            0.002,
            "Timer storm on station->orbiter",
            "It takes up to 45 min",
        ),
        ("short-contact", 0.005, "Short contact on orbiter->station", "was down for 1 h"),
    ],
)
def test_built_in_failure_is_the_leading_cause(tmp_path, name, scale, title, text):
    scenario = getattr(failures, f"generate_{name.replace('-', '_')}")(scale=scale)
    run_config = build_run_config(scenario, failures.NAIVE_SETTINGS[name], payload_mode="virtual")
    assert_leading_cause(create_run(tmp_path, run_config), title, text)


@pytest.mark.parametrize(
    ("title", "text", "contacts", "flow", "options"),
    [
        (
            "Relay overflow at relay",
            "relay->b was down for 33.2 min",
            [
                *make_bidirectional_contacts("a", "relay", 0, 5000),
                *make_bidirectional_contacts("relay", "b", 0, 5000),
            ],
            {"count": 100, "size": 10_000, "interval": 15},
            {
                "storage": {"a": 200_000, "relay": 500_000},
                "faults": [make_fault("relay", "b", 10, 2000)],
            },
        ),
        (
            "Lost contact on a->relay",
            "next usable at T+0:16:40",
            [
                *make_bidirectional_contacts("a", "relay", 100, 200),
                *make_bidirectional_contacts("relay", "b", 300, 400),
                *make_bidirectional_contacts("a", "relay", 1000, 3000),
            ],
            {"lifetime": 1500},
            {"faults": [make_fault("a", "relay", 100, 200)]},
        ),
        (
            "Lifetime shorter than any route from a to b",
            "route takes 16.7 min",
            LATE_LINK,
            {"lifetime": 100},
            {},
        ),
        ("No planned route from a to b", "after T+0:55:00", LINK, {"start": 3300}, {"end": 4000}),
        (
            "Source storage full at a",
            "nodes.a.storage=unlimited",
            LATE_LINK,
            {"count": 50},
            {"storage": {"a": 20_000}},
        ),
        (
            "a was down",
            "from T+0:00:05 to T+0:01:05",
            LINK,
            {"count": 50},
            {"crashes": [("a", 5, 60)]},
        ),
        (
            "Insufficient contact capacity on a->b",
            "admits at most 1.11 MB of 5 MB",
            make_bidirectional_contacts("a", "b", 0, 9000, 8000),
            {"count": 100, "size": 50_000, "lifetime": 1000},
            {"settings": ["routing.algorithm=sabr"]},
        ),
        (
            "Light time other than planned on a->b",
            "up to 1.39 h, and the plan says 1 s",
            LINK,
            {"lifetime": 200},
            {"faults": [make_fault("a", "b", delay=5000)], "settings": ["timers.policy=fixed"]},
        ),
        (
            "Segment loss on a->b",
            "No report of missing segments reached a",
            LINK,
            {"lifetime": 200},
            {"faults": [make_fault("a", "b", loss=1.0)], "settings": ["timers.policy=fixed"]},
        ),
        (
            "Segment loss on a->b",
            "loses up to 20% of its segments",
            make_bidirectional_contacts("a", "b", 0, 100, 1e6, 300, 0.2),
            {"size": 100_000},
            {"end": 3000, "settings": WITHOUT_COPIES},
        ),
        (
            "Insufficient contact capacity on a->b (jointly with: Segment loss on a->b)",
            "admits at most 100 kB of 200 kB",
            make_bidirectional_contacts("a", "b", 0, 100, 8000, 300, 0.2),
            {"size": 200_000},
            {"end": 3000, "settings": ["routing.algorithm=cgr"]},
        ),
    ],
)
def test_failure_has_its_own_cause(tmp_path, title, text, contacts, flow, options):
    run_config = make_run_config(contacts, [make_flow("a", "b", **flow)], **options)
    assert_leading_cause(create_run(tmp_path, run_config), title, text)


def test_hop_that_only_leads_back_is_not_an_alternative(failing_run):
    assert_leading_cause(failing_run, "Lost contact on relay->earth", "did not take place")
    assert "relay->rover" not in str(list_findings(failing_run, 3))


def test_routing_loop_is_not_blamed_on_capacity(tmp_path, monkeypatch):
    def route_to_previous_hop(router, now, request, route=ContactGraphRouter.route):
        decision = route(router, now, request)
        if request.previous_hop >= 0:
            decision.next_hop = request.previous_hop
        return decision

    monkeypatch.setattr(ContactGraphRouter, "route", route_to_previous_hop)
    contacts = [*LINK, *make_bidirectional_contacts("b", "c", 0, 3000)]
    run_config = make_run_config(
        contacts,
        [make_flow("a", "c", lifetime=60, priority=EXPEDITED)],
        settings=["routing.algorithm=cgr"],
    )
    (finding,) = list_findings(create_run(tmp_path, run_config), 3)
    assert finding.advice.title == "Routing by cgr"
    assert "hops among a, b" in str(finding.advice.evidence)


def test_full_delivery_has_no_findings(passing_run):
    assert list_findings(passing_run, 3) == []


@pytest.mark.parametrize("seed", [*range(5), 62])
def test_causes_account_for_every_undelivered_byte(tmp_path, seed):
    run = create_run(tmp_path, make_random_run_config(Random(seed), payload_mode="virtual"))
    sizes = run.summary.bytes
    attributed = sum(finding.sizes.total() for finding in list_findings(run, 1))
    assert attributed == sizes.offered - sizes.delivered - sizes.green_missing


@pytest.mark.parametrize("first_contact_end", [100, 550])
def test_late_repair_is_attributed_to_segment_loss(tmp_path, first_contact_end):
    first, _ = make_bidirectional_contacts("a", "b", 0, first_contact_end, 1e6, 300, 0.2)
    second, _ = make_bidirectional_contacts("a", "b", 550, 3000, 1e6, 300, 0.2)
    _, reverse = make_bidirectional_contacts("a", "b", 0, 3000, 1e6, 300)
    flow = make_flow("a", "b", count=3, size=100_000, lifetime=890)
    run_config = make_run_config([first, second, reverse], [flow], settings=WITHOUT_COPIES)
    run = create_run(tmp_path, run_config)
    assert_leading_cause(run, "Segment loss on a->b", "which took 10.1 min")


@pytest.mark.parametrize("size", [1000, 3_000_000])
def test_stale_upstream_copy_is_not_the_cause(tmp_path, size):
    """No return contact carries the custody signal to `a`, so its copy also expires."""
    uplink, _ = make_bidirectional_contacts("a", "relay", 0, 100)
    contacts = [
        uplink,
        *make_bidirectional_contacts("relay", "b", 200, 300),
        *make_bidirectional_contacts("relay", "b", 2000, 3000),
    ]
    flow = make_flow("a", "b", size=size, lifetime=1000)
    faults = [make_fault("relay", "b", 200, 300)]
    run = create_run(
        tmp_path, make_run_config(contacts, [flow], faults=faults, payload_mode="virtual")
    )
    assert_leading_cause(run, "Lost contact on relay->b", "did not take place")
    conclusion = explain_bundle(run, "flow0:0").conclusion
    assert conclusion.startswith("Expired at a")
    assert "missing data was at relay" in conclusion


def test_fragments_that_arrived_are_not_the_cause(tmp_path):
    """The destination is also the report-to node, so its own expiry report is the first."""
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 100),
        *make_bidirectional_contacts("a", "b", 2000, 3000),
    ]
    flow = make_flow("a", "b", size=10_000_000, lifetime=1000, report_to="b")
    faults = [make_fault("a", "b", 50, 100)]
    run = create_run(
        tmp_path, make_run_config(contacts, [flow], faults=faults, payload_mode="virtual")
    )
    assert run.summary.undelivered[0].node == "b"
    assert_leading_cause(run, "Short contact on a->b", "was down for 50 s")


def test_planned_wait_behind_a_backlog_is_not_a_short_contact(tmp_path):
    contacts = [
        make_bidirectional_contacts("a", "b", start, start + 100, 1e5, 300, 0.1)[0]
        for start in (50, 500)
    ]
    contacts += make_bidirectional_contacts("a", "b", 3000, 4000, 1e5, 300)
    flow = make_flow("a", "b", count=16, size=100_000, lifetime=2000)
    run_config = make_run_config(contacts, [flow], payload_mode="virtual", settings=WITHOUT_COPIES)
    run = create_run(tmp_path, run_config)
    assert [finding.advice.title for finding in list_findings(run, 3)] == ["Segment loss on a->b"]
    run = create_run(tmp_path / "copies", make_run_config(contacts, [flow], payload_mode="virtual"))
    titles = [finding.advice.title for finding in list_findings(run, 3)]
    assert titles[0] == "Segment loss on a->b"
    assert not any("contact" in title.lower() for title in titles)


def test_overflow_far_below_the_budget_names_the_reserve(tmp_path):
    contacts = [
        *make_bidirectional_contacts("a", "relay", 0, 3000),
        *make_bidirectional_contacts("relay", "b", 1000, 3000),
    ]
    flow = make_flow("a", "b", count=6, size=3_000_000)
    run_config = make_run_config(
        contacts, [flow], storage={"relay": 10_000_000}, payload_mode="virtual"
    )
    run = create_run(tmp_path, run_config)
    assert_leading_cause(run, "Full relay store at relay", "MB of the budget is reserved")


def test_lost_contact_to_a_relay_that_was_full_earlier_is_the_cause(tmp_path):
    contacts = [
        *make_bidirectional_contacts("c", "relay", 0, 1000),
        *make_bidirectional_contacts("relay", "b", 500, 5000),
    ]
    contacts += make_bidirectional_contacts("a", "relay", 2000, 2100)
    run_config = make_run_config(
        contacts,
        [make_flow("a", "b", lifetime=3000), make_flow("c", "b", count=100, size=10_000)],
        storage={"relay": 500_000},
        faults=[make_fault("a", "relay", 2000, 2100)],
    )
    assert_leading_cause(
        create_run(tmp_path, run_config), "Lost contact on a->relay", "did not take"
    )


@pytest.mark.parametrize("algorithm", ["cgr", "sabr", "balanced"])
@pytest.mark.parametrize("faults", [[], [make_fault("a", "b", 198, 200)]])
def test_overload_is_not_a_short_contact(tmp_path, algorithm, faults):
    contacts = [
        row
        for start in (100, 900, 1700)
        for row in make_bidirectional_contacts("a", "b", start, start + 100, 1e5)
    ]
    flows = [make_flow("a", "b", count=150, size=70_000, interval=10, lifetime=1000)]
    settings = [f"routing.algorithm={algorithm}"]
    run_config = make_run_config(
        contacts, flows, faults=faults, settings=settings, payload_mode="virtual"
    )
    sizes = sum_sizes_by_title(create_run(tmp_path, run_config))
    assert sizes.pop("Insufficient contact capacity on a->b") == 6_860_000  # lost by any router
    assert set(sizes) <= {f"Routing by {algorithm}"} - {"Routing by balanced"}


def test_downtime_that_strands_a_repair_is_the_cause(tmp_path):
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 100, 1e6, 300, 0.2),
        *make_bidirectional_contacts("a", "b", 2000, 3000),
    ]
    flows = [make_flow("a", "b", size=100_000, lifetime=5000)]
    run_config = make_run_config(contacts, flows, crashes=[("a", 1000, 2500)], end=6000)
    assert_leading_cause(create_run(tmp_path, run_config), "a was down", "from T+0:16:40")


def test_storm_before_a_relay_is_reported(tmp_path):
    contacts = [
        *make_bidirectional_contacts("a", "relay", 0, 4000, 1e6, 300),
        *make_bidirectional_contacts("relay", "b", 0, 5000),
    ]
    flows = [make_flow("a", "b", count=20, size=50_000, interval=50)]
    settings = ["timers.policy=fixed", "timers.round_trip=60s", "custody_signal_delay=10s"]
    run = create_run(
        tmp_path, make_run_config(contacts, flows, settings=settings, payload_mode="virtual")
    )
    assert_leading_cause(run, "Timer storm on a->relay", "takes up to 10 min")


def test_moved_contact_is_a_cause_and_a_warning(tmp_path):
    later = make_bidirectional_contacts("a", "b", 5000, 5100)
    run_config = make_run_config(
        [*make_bidirectional_contacts("a", "b", 100, 200), *later],
        [make_flow("a", "b", lifetime=1000)],
        actual=[
            *make_bidirectional_contacts("a", "b", 600, 700),
            *make_bidirectional_contacts("a", "b", 4990, 5100),
        ],
    )
    run = create_run(tmp_path, run_config)
    assert_leading_cause(run, "Moved contact on a->b", "to T+0:11:40 lies outside the plan")
    (deviation,) = list_deviations(run_config)
    assert "2 actual contacts carried nothing" in deviation.detail


def test_light_time_far_from_the_plan_is_a_warning(tmp_path):
    def create_config(delay):
        faults = [make_fault("a", "b", delay=delay)]
        return make_run_config(
            make_bidirectional_contacts("a", "b", 0, 9000, 1e6, 300),
            [make_flow("a", "b")],
            faults=faults,
        )

    assert list_run_warnings(create_config(303)) == []
    (warning,) = list_run_warnings(create_config(1350))
    (callout,) = build_run_page(create_run(tmp_path, create_config(1350))).callouts[-1:]
    for text in (warning, callout.evidence[0]):
        assert "light time is 22.5 min, and the plan says 5 min" in text


def test_only_an_unpaced_run_without_traffic_is_a_warning():
    assert "offers no traffic" in list_run_warnings(make_run_config(LINK))[0]
    assert list_run_warnings(make_run_config(LINK, speed=60)) == []


@pytest.mark.parametrize(
    ("original", "revised", "text"),
    [
        ("500,600", "8000,9000", "was at relay"),
        ("8000,9000", "500,600", "was at a"),
    ],
)
def test_node_without_the_plan_update_is_the_cause(tmp_path, original, revised, text):
    for name, window in (("original", original), ("revised", revised)):
        (tmp_path / f"{name}.csv").write_text(
            "from,to,start,end,rate_bps,delay\na,relay,100,200,1e6,1\nrelay,a,100,200,1e6,1\n"
            f"relay,b,{window},1e6,1\n" + "a,b,60,70,1e6,1800\n" * (original == "500,600")
        )
    (tmp_path / "scenario.toml").write_text("""
        files.planned_contacts = "original.csv"
        flows = [{source = "a", destination = "b", size = 100, count = 1, lifetime = 2000}]
        plan_updates = [{at = "50 s", planned_contacts = "revised.csv", nodes = ["relay"]}]
    """)
    run = create_run(tmp_path / "run", build_run_config(load_scenario(tmp_path)))
    assert_leading_cause(run, "Outdated plan at a", text)


def sum_sizes_by_title(run):
    sizes = Counter()
    for finding in list_findings(run, 9):
        sizes[finding.advice.title.partition(" (jointly")[0]] += finding.sizes.total()
    return sizes


def test_short_contact_is_blamed_for_no_more_than_its_outage_removed(tmp_path):
    scenario = load_scenario(Path(__file__).parents[2] / "examples" / "relay")
    options = {"load": 6, "payload_mode": "virtual"}
    run = create_run(tmp_path / "a", build_run_config(scenario, **options))
    sizes = sum_sizes_by_title(run)
    # The outage removes 105 MB, of which headers take 1.4%.
    assert sizes.pop("Short contact on rover->orbiter") == pytest.approx(103.5e6, rel=0.005)
    assert sizes.most_common(1)[0][0] == "Insufficient contact capacity on rover->orbiter"
    unfaulted = replace(scenario, faults=[], crashes=[])
    summary = create_run(tmp_path / "b", build_run_config(unfaulted, **options)).summary
    expected = summary.bytes.offered - summary.bytes.delivered
    sizes.pop("orbiter was down", 0)
    assert sizes.total() == expected
    assert sizes["Insufficient contact capacity on rover->orbiter"] > 0.99 * expected


@pytest.mark.parametrize(
    ("downlink_rate", "options", "title"),
    [
        (1e6, {}, "Relay overflow at relay"),
        (8000, {}, "Insufficient contact capacity on relay->b"),
        (
            1e6,
            {"faults": [make_fault("relay", "b", loss=1.0)]},
            "Segment loss on relay->b",
        ),
        (1e6, {"crashes": [("b", 1150, 300)]}, "b was down"),
        (1e6, {"crashes": [("relay", 1150, 300)]}, "relay was down"),
    ],
)
def test_overflow_is_blamed_for_what_a_larger_relay_recovers(
    tmp_path, downlink_rate, options, title
):
    contacts = [
        *make_bidirectional_contacts("a", "relay", 0, 1100),
        *make_bidirectional_contacts("relay", "b", 1200, 1400, downlink_rate),
    ]
    flows = [make_flow("a", "b", count=100, size=20_000, lifetime=2000)]
    small, large = (
        create_run(
            tmp_path / str(size),
            make_run_config(contacts, flows, storage={"relay": size}, end=3000, **options),
        )
        for size in (500_000, 10**9)
    )
    recovered_size = large.summary.bytes.delivered - small.summary.bytes.delivered
    assert sum_sizes_by_title(small).get("Relay overflow at relay", 0) == recovered_size
    last = explain_bundle(small, f"{small.plan.flows[0].name}:99").cause
    assert last.title == title + " (jointly with: Relay overflow at relay)" * (not recovered_size)


def create_overloaded_run(directory, downlink_rate, **options):
    """Return a replay in which 2 MB wait for one downlink pass of 200 s."""
    contacts = [
        *make_bidirectional_contacts("a", "relay", 0, 1100),
        *make_bidirectional_contacts("relay", "b", 1200, 1400, downlink_rate),
    ]
    flows = [make_flow("a", "b", count=100, size=20_000, lifetime=2000)]
    return create_run(directory, make_run_config(contacts, flows, end=3000, **options))


@pytest.mark.parametrize("storage", [500_000, 10**9])
@pytest.mark.parametrize("node", ["relay", "b"])
@pytest.mark.parametrize(("time", "downtime"), [(1150, 1), (1390, 1), (1300, 80)])
def test_downtime_is_blamed_for_no_more_than_it_removed(tmp_path, storage, node, time, downtime):
    run = create_overloaded_run(
        tmp_path, 8000, storage={"relay": storage}, crashes=[(node, time, downtime)]
    )
    # 1 kB per second of downtime, and the bundles that it interrupted
    assert sum_sizes_by_title(run).get(f"{node} was down", 0) <= 1000 * downtime + 40_000
    last = explain_bundle(run, f"{run.plan.flows[0].name}:99").cause
    assert last.title.startswith("Insufficient contact capacity on relay->b")


@pytest.mark.parametrize("storage", [500_000, 10**9])
def test_segment_loss_is_blamed_for_no_more_than_it_removed(tmp_path, storage):
    faults = [make_fault("relay", "b", loss=0.3)]
    run = create_overloaded_run(tmp_path, 40_000, storage={"relay": storage}, faults=faults)
    size = sum_sizes_by_title(run).get("Segment loss on relay->b", 0)
    assert size <= 0.35 * 1_000_000
    last = explain_bundle(run, f"{run.plan.flows[0].name}:99").cause
    assert last.title.startswith("Insufficient contact capacity on relay->b")


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"crashes": [("b", 0, 1200)]}, "b was down"),
        ({"faults": [make_fault("a", "b", loss=0.7)]}, "segment loss"),
    ],
    ids=["downtime", "loss"],
)
def test_backlog_that_a_fault_caused_is_not_blamed_on_capacity(tmp_path, options, expected):
    """The only pass carries 4.4 MB, and the flow offers 2 MB throughout it."""
    flows = [make_flow("a", "b", count=100, size=20_000, interval=10, lifetime=2000)]
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 1100, 32_000), flows, end=3000, **options
    )
    sizes = sum_sizes_by_title(create_run(tmp_path, run_config))
    assert any(expected.lower() in title.lower() for title in sizes)
    assert "Insufficient" not in str(sizes)
