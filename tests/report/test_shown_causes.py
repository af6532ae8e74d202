"""A cause is stated only if a bound, the ledger or a replay shows it."""

import os
from dataclasses import replace
from random import Random

import pytest

from lighttime.analysis.explain import attribution, candidates, replays
from lighttime.analysis.explain.bundle import explain_bundle
from lighttime.analysis.explain.causes import list_findings
from lighttime.analysis.explain.failure import Failure
from lighttime.analysis.finished_run import FinishedRun
from lighttime.plan.constants import BULK, EXPEDITED
from lighttime.replay import runner, samples
from tests.support.finished_runs import create_run
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)
from verification import shown_causes


def create_network_run(directory, contacts, flows, **options):
    run_config = make_run_config(contacts, flows, payload_mode="virtual", **options)
    return create_run(directory, run_config)


def create_relay_run(directory, downlink_rate=1e6, crashes=(("r", 50, 200),), **options):
    """By default, `r` is down for the whole pass in which `a` could send it 200 kB."""
    contacts = [
        *make_bidirectional_contacts("a", "r", 100, 200),
        *make_bidirectional_contacts("r", "b", 300, 400, downlink_rate),
    ]
    flows = [make_flow("a", "b", count=10, size=20_000, lifetime=500)]
    return create_network_run(directory, contacts, flows, crashes=crashes, end=1000, **options)


def find_only_cause(run, replay_seconds=600):
    (finding,) = list_findings(run, 9, replay_seconds)
    assert explain_bundle(run, finding.example, None, replay_seconds).cause == finding.advice
    return finding.advice


def test_downtime_is_a_fact_without_a_replay_and_a_cause_with_one(tmp_path):
    run = create_relay_run(tmp_path)
    facts, cause = find_only_cause(run, 0), find_only_cause(run)
    assert facts.title == "Facts only: bundles that waited at a"
    assert "because --budget is 0" in facts.evidence[0]
    assert "r was down from T+0:00:50 to T+0:04:10." in facts.evidence
    assert cause.title == "r was down"
    expected = "Tested: a replay with no downtime of r at T+0:00:50 recovers 200 kB."
    assert cause.evidence[-1] == expected


def test_search_continues_from_its_logged_replays_only_for_a_larger_budget(tmp_path, monkeypatch):
    run = create_relay_run(tmp_path, faults=[make_fault("r", "b", 300, 400)])
    with monkeypatch.context() as patch:
        patch.setattr(replays, "_MAX_REPLAY_COUNT", 2)
        assert (partial := find_only_cause(run)).title.endswith("(not tested alone)")
    assert find_only_cause(FinishedRun(tmp_path), 300) == partial
    expected = find_only_cause(FinishedRun(tmp_path), 700)
    assert "jointly with" in expected.title
    monkeypatch.setattr(samples, "build_run_config", None)
    assert find_only_cause(FinishedRun(tmp_path), 800) == expected
    (tmp_path / "replays" / "trials.jsonl").unlink()
    assert "a replay failed" in find_only_cause(FinishedRun(tmp_path), 900).evidence[0]


@pytest.mark.parametrize("seed", [1, 8, 9])
def test_parallel_search_states_the_same_causes(tmp_path, monkeypatch, seed):
    scenario = shown_causes.make_random_pass_scenario(Random(seed))
    run_config = samples.build_run_config(scenario, payload_mode="virtual")
    expected = list_findings(create_run(tmp_path / "inline", run_config), 9, 600)
    assert any(finding.attribution for finding in expected)
    monkeypatch.setattr(attribution, "_MAX_INLINE_SECONDS", 0)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(4))
    findings = list_findings(create_run(tmp_path / "parallel", run_config), 9, 600)
    assert [item.advice for item in findings] == [item.advice for item in expected]


def test_explanation_without_a_cause_has_no_cause_heading(tmp_path):
    text = explain_bundle(create_relay_run(tmp_path), "flow0:0", None, 0).format_text()
    assert "\nFacts only: " in text
    assert "Cause" not in text


def test_faults_in_series_are_one_joint_cause(tmp_path):
    run = create_relay_run(tmp_path, faults=[make_fault("r", "b", 300, 400)])
    assert find_only_cause(run, 0).title.startswith("Facts only")
    cause = find_only_cause(run)
    assert cause.title == "Lost contact on r->b (jointly with: r was down)"
    assert cause.evidence[-1] == "Without those other changes, it recovers 0 B."


def test_loss_behind_a_downtime_is_a_joint_cause(tmp_path):
    cause = find_only_cause(create_relay_run(tmp_path, faults=[make_fault("a", "r", loss=1.0)]))
    assert cause.title == "Segment loss on a->r (jointly with: r was down)"


def test_outage_is_not_the_cause_if_a_later_hop_loses_as_much(tmp_path):
    run = create_relay_run(tmp_path, 800, crashes=[], faults=[make_fault("a", "r", 100, 200)])
    expected = "Insufficient contact capacity on r->b (jointly with: Lost contact on a->r)"
    assert find_only_cause(run).title == expected


def test_only_the_outage_that_costs_data_is_named(tmp_path):
    starts = range(100, 1700, 200)
    contacts = [
        row for start in starts for row in make_bidirectional_contacts("a", "b", start, start + 100)
    ]
    faults = [make_fault("a", "b", start, start + 100) for start in (100, 500, 900, 1300)]
    flows = [make_flow("a", "b", start=850, lifetime=200)]
    cause = find_only_cause(create_network_run(tmp_path, contacts, flows, faults=faults))
    assert cause.title == "Lost contact on a->b"
    assert "no outage on a->b at T+0:15:00 recovers 1 kB" in cause.evidence[-1]


def test_harmless_outage_between_two_costly_ones_is_not_named(tmp_path):
    starts = range(100, 2100, 400)
    contacts = [
        row for start in starts for row in make_bidirectional_contacts("a", "b", start, start + 100)
    ]
    faults = [make_fault("a", "b", start, start + 100) for start in (100, 900, 1700)]
    flows = [make_flow("a", "b", start=start, lifetime=200) for start in (50, 1650)]
    cause = find_only_cause(create_network_run(tmp_path, contacts, flows, faults=faults))
    assert "no outage on a->b at T+0:01:40, T+0:28:20 recovers 2 kB" in cause.evidence[-1]
    assert "T+0:15:00" not in str(cause.evidence)


def test_next_contact_follows_the_outage_that_cost_the_example(tmp_path):
    starts = range(100, 2500, 400)
    contacts = [
        row for start in starts for row in make_bidirectional_contacts("a", "b", start, start + 100)
    ]
    faults = [make_fault("a", "b", start, start + 100) for start in (100, 1700)]
    flows = [make_flow("a", "b", start=start, lifetime=200) for start in (50, 60, 1650)]
    run = create_network_run(tmp_path, contacts, flows, faults=faults, acquisition_time=10)
    evidence = find_only_cause(run).evidence
    assert "The contact on a->b planned from T+0:01:40 to T+0:03:20 did not take place." in evidence
    assert "The hop is next usable at T+0:08:30; flow1:0 lives until T+0:04:20." in evidence


@pytest.mark.parametrize(
    ("pass_count", "expected"),
    [(3, "The hop is next usable at T+0:15:00;"), (2, "No later contact on this hop took place.")],
)
def test_lost_pass_is_not_the_next_usable_one(tmp_path, pass_count, expected):
    starts = (100, 500, 900)[:pass_count]
    contacts = [
        row for start in starts for row in make_bidirectional_contacts("a", "b", start, start + 100)
    ]
    faults = [make_fault("a", "b", start, start + 100) for start in (100, 500)]
    flows = [make_flow("a", "b", start=50, lifetime=200)]
    run = create_network_run(tmp_path, contacts, flows, faults=faults)
    assert expected in " ".join(find_only_cause(run).evidence)


def test_cause_that_shares_its_gain_states_the_totals_of_its_replay(tmp_path):
    """With enough storage, either relay can carry 500 kB of the 800 kB."""
    contacts = make_bidirectional_contacts(
        "a", "r", 100, 152, 80_000
    ) + make_bidirectional_contacts("a", "s", 100, 152, 80_000)
    contacts += make_bidirectional_contacts("r", "b", 300, 400) + make_bidirectional_contacts(
        "s", "b", 300, 400
    )
    flows = [make_flow("a", "b", count=40, size=20_000, interval=1, lifetime=900)]

    def run_with_small_stores(names):
        storage = dict.fromkeys(names, 200_000)
        return create_network_run(tmp_path / names, contacts, flows, storage=storage, end=1000)

    first, second = list_findings(run := run_with_small_stores("rs"), 9)
    other = run_with_small_stores(run.get_name(first.diagnosis.node))
    before, after = (800 - item.summary.bytes.delivered // 1000 for item in (run, other))
    size = second.sizes.total() // 1000
    assert before - after > size
    assert second.advice.evidence[-1].endswith(
        f"has {after} kB undelivered instead of {before} kB; this cause counts for {size} kB."
    )


def test_bound_is_not_computed_after_the_budget_has_ended(tmp_path, monkeypatch):
    monkeypatch.setattr(replays, "_MAX_REPLAY_COUNT", 1)
    monkeypatch.setattr(candidates, "compute_path_bound", None)
    facts = find_only_cause(create_relay_run(tmp_path, 800))
    assert "because --budget ended first" in facts.evidence[0]


@pytest.mark.parametrize(
    ("problem", "reason"),
    [
        ("other result", "a replay misses other bundles than the run"),
        ("timeout", "--budget ended first"),
        ("error", "a replay failed with ImportError: the plugin is not installed"),
    ],
)
def test_failed_replay_leaves_facts(tmp_path, monkeypatch, problem, reason):
    run = create_relay_run(tmp_path)

    def build_run_config(scenario, build=samples.build_run_config, **options):
        if problem == "error":
            raise ImportError("the plugin is not installed")
        return build(replace(scenario, crashes=[]), **options)

    if problem == "timeout":
        monkeypatch.setattr(runner, "MAX_TIMEOUT", -1)
    else:
        monkeypatch.setattr(samples, "build_run_config", build_run_config)
    facts = find_only_cause(run)
    assert facts.title.startswith("Facts only")
    assert reason in facts.evidence[0]


def test_causes_that_the_budget_cannot_separate_are_named_as_a_set(tmp_path, monkeypatch):
    monkeypatch.setattr(replays, "_MAX_REPLAY_COUNT", 1)
    cause = find_only_cause(create_relay_run(tmp_path, faults=[make_fault("a", "r", delay=3)]))
    assert cause.title.startswith("One or more of 2 possible causes: node down, ")
    assert cause.evidence[-1] == "The replays could not separate them: --budget ended first."


def test_cause_is_not_called_joint_before_its_replay_alone(tmp_path, monkeypatch):
    monkeypatch.setattr(replays, "_MAX_REPLAY_COUNT", 2)
    run = create_relay_run(tmp_path, faults=[make_fault("r", "b", 300, 400)])
    assert find_only_cause(run).title == "Lost contact on r->b (not tested alone)"


def test_sources_that_overload_one_of_two_relays_are_a_routing_cause(tmp_path):
    contacts = [
        *make_bidirectional_contacts("slow", "b", 1000, 1100, 1e5),
        *make_bidirectional_contacts("fast", "b", 1200, 1300),
    ]
    for source in "ac":
        contacts += [
            *make_bidirectional_contacts(source, "slow", 100, 200),
            *make_bidirectional_contacts(source, "fast", 300, 400),
        ]
    flows = [make_flow(source, "b", count=10, size=100_000, lifetime=2000) for source in "ac"]
    settings = ["routing.algorithm=sabr"]
    run = create_network_run(tmp_path, contacts, flows, settings=settings, non_transit="ac")
    assert find_only_cause(run).title == "Routing by sabr"


def test_parallel_link_that_lowers_delivery_is_the_cause(tmp_path):
    contacts = [("a", "b", 0, 5000, 8000, 600, 0.01, "ka"), ("b", "a", 0, 5000, 2000, 600, 0, "x")]
    contacts += [("a", "b", 0, 5000, 2000, 600, 0, link_type) for link_type in "sx"]
    flows = [
        make_flow("a", "b", count=120, size=14_583, interval=33.333, **options)
        for options in (
            {"lifetime": 1400, "priority": BULK},
            {"lifetime": 3000, "priority": EXPEDITED},
        )
    ]
    findings = list_findings(create_network_run(tmp_path, contacts, flows), 9)
    assert findings[0].advice.title == "Link choice: the use of a->b (s)"
    assert Failure.NO_CAPACITY not in {finding.diagnosis.failure for finding in findings}


@pytest.mark.parametrize("algorithm", ["balanced", "sabr", "cgr"])
def test_deadlock_is_not_summarized_as_a_missing_route(tmp_path, algorithm):
    flows = [make_flow(*ends, size=970_000) for ends in ("ab", "ba")]
    run = create_network_run(
        tmp_path,
        make_bidirectional_contacts("a", "b", 100, 3000),
        flows,
        storage=dict.fromkeys("ab", 1_000_000),
        settings=[f"routing.algorithm={algorithm}"],
    )
    groups = {(group.node, group.next_hop, group.cause) for group in run.summary.undelivered}
    assert groups == {("a", "b", "neighbor_full"), ("b", "a", "neighbor_full")}
    assert find_only_cause(run).title == "Storage deadlock between a and b"


@pytest.mark.parametrize("algorithm", ["balanced", "sabr", "cgr"])
def test_submission_after_the_last_contact_to_a_full_relay_has_no_route(tmp_path, algorithm):
    contacts = [
        *make_bidirectional_contacts("a", "r", 0, 500),
        *make_bidirectional_contacts("r", "b", 1000, 1500),
    ]
    flows = [make_flow("a", "b", count=40, size=20_000), make_flow("a", "b", start=600, size=777)]
    settings = [f"routing.algorithm={algorithm}"]
    run = create_network_run(tmp_path, contacts, flows, storage={"r": 300_000}, settings=settings)
    causes = {group.bytes == 777: group.cause for group in run.summary.undelivered}
    assert causes == {True: "no_route", False: "neighbor_full"}


def test_contact_that_continues_after_an_outage_is_not_called_the_last(tmp_path):
    contacts, flows = (
        make_bidirectional_contacts("a", "b", 0, 9000)[:1],
        [make_flow("a", "b", size=100_000)],
    )
    run = create_network_run(tmp_path, contacts, flows, faults=[make_fault("a", "b", 0, 60)])
    cause = find_only_cause(run)
    assert (cause.title, cause.remedies) == ("Interrupted contact on a->b", [])
    assert "later contact" not in str(cause.evidence)


@pytest.mark.parametrize(
    ("title", "start", "faults"),
    [
        ("Segment loss on a->b", 0, [make_fault("a", "b", 0, 100, loss=0.2)]),
        ("Lost contact on a->b", 0, [make_fault("a", "b", 0, 100)]),
        ("Deadline shorter than any route from a to b", 200, []),
    ],
)
def test_late_bundle_has_a_cause(tmp_path, title, start, faults):
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 100, 1e6, 300),
        *make_bidirectional_contacts("a", "b", 2000, 4000, 1e6, 300),
    ]
    flows = [make_flow("a", "b", start=start, size=100_000, lifetime=5000, deadline=1000)]
    run = create_network_run(tmp_path, contacts, flows, faults=faults)
    (finding,) = list_findings(run, 9)
    assert (finding.late_size, finding.late_counts, finding.sizes) == (100_000, {0: 1}, {})
    assert find_only_cause(run).title == title
    assert explain_bundle(run, "flow0:0").conclusion.endswith("after its deadline.")


def test_lateness_behind_an_overload_is_blamed_on_capacity(tmp_path):
    flows = [make_flow("a", "b", count=20, size=50_000, lifetime=5000, deadline=500)]
    run = create_network_run(tmp_path, make_bidirectional_contacts("a", "b", 0, 3000, 8000), flows)
    (finding,) = list_findings(run, 9)
    assert finding.advice.title == "Insufficient contact capacity on a->b"
    assert finding.late_counts == {0: run.summary.late_count}
    assert explain_bundle(run, "flow0:0").cause is None


@pytest.mark.parametrize("replay_seconds", [0, 600])
def test_plan_update_that_removes_the_route_is_the_cause(tmp_path, replay_seconds):
    early = make_bidirectional_contacts("a", "b", 0, 100)
    run = create_network_run(
        tmp_path,
        [*early, *make_bidirectional_contacts("a", "b", 1000, 1100)],
        [make_flow("a", "b", start=500)],
        plan_updates=[(300, early)],
    )
    assert find_only_cause(run, replay_seconds).title == "Plan update at T+0:05:00"


@pytest.mark.parametrize(
    ("age", "title", "text"),
    [
        (5000, "Backlog that had expired at a", "had expired 33.3 min before the run began"),
        (2900, "Lifetime shorter than any route from a to b", "route takes 10 min"),
    ],
)
def test_backlog_row_is_timed_from_the_start_of_the_run(tmp_path, age, title, text):
    flows = [make_flow("a", "b", submissions=[(-age, 1000, 3000)], is_backlog=True)]
    cause = find_only_cause(
        create_network_run(tmp_path, make_bidirectional_contacts("a", "b", 600, 900), flows)
    )
    assert cause.title == title
    assert text in cause.evidence[0]


@pytest.mark.parametrize(("kind", "count"), [("passes", 10), ("mesh", 2)])
def test_undoing_each_stated_cause_recovers_its_bytes(kind, count):
    results = [shown_causes.check_seed(kind, seed) for seed in range(count)]
    assert [error for result in results for error in result.errors] == []
    assert sum(result.lost_size > 0 for result in results) >= count // 2
    assert shown_causes.compute_explained_share(results) >= shown_causes.MIN_EXPLAINED_SHARE
