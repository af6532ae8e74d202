"""A cause is no coincidence, and the candidate change for it does help."""

import pytest

from lighttime.analysis.explain.bundle import explain_bundle
from lighttime.analysis.explain.causes import list_findings
from lighttime.scenario.generators.failures import generate_relay_overflow
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from tests.support.finished_runs import create_run, list_run_changes
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)


@pytest.fixture
def run_network(tmp_path_factory):
    def run(contacts, flows, **options):
        run_config = make_run_config(contacts, flows, payload_mode="virtual", **options)
        return create_run(tmp_path_factory.mktemp("run"), run_config)

    return run


def get_leading_advice(run):
    return list_findings(run, 1)[0].advice


def count_undelivered(run):
    return run.summary.bundles.offered - run.summary.bundles.delivered


def find_assignments(run, key):
    """Return the `--set` values of the last candidate change that sets `key`."""
    return [[*item.assignments] for item in list_run_changes(run) if key in str(item)][-1]


@pytest.mark.parametrize(
    ("title", "direction_count", "options"),
    [
        ("Segment loss on a->relay", 1, {"faults": [make_fault("a", "relay", loss=1.0)]}),
        ("Short contact on a->relay", 2, {"faults": [make_fault("a", "relay", 5, 100)]}),
        ("relay was down", 2, {"crashes": [("relay", 5, 100)]}),
    ],
)
def test_relay_that_fills_later_is_not_the_cause(run_network, title, direction_count, options):
    contacts = make_bidirectional_contacts("a", "relay", 0, 100)[:direction_count]
    contacts += [
        *make_bidirectional_contacts("c", "relay", 500, 3000),
        *make_bidirectional_contacts("relay", "b", 1500, 3000),
    ]
    flows = [make_flow("a", "b", start=10, lifetime=2000)]
    flows.append(make_flow("c", "b", count=100, size=10_000))
    run = run_network(contacts, flows, storage={"relay": 500_000}, **options)
    assert [(item.advice.title, item.sizes.total()) for item in list_findings(run, 3)] == [
        (title, 1000),
        ("Full relay store at relay", 0),
    ]


@pytest.mark.parametrize(
    ("block_size", "event"), [(10_000, "refused custody"), (100_000, "relay had no storage for it")]
)
def test_refusal_that_the_sender_never_learns_of_is_an_overflow(run_network, block_size, event):
    contacts = make_bidirectional_contacts("a", "relay", 300, 400)[:1]
    contacts += [
        *make_bidirectional_contacts("c", "relay", 0, 3000),
        *make_bidirectional_contacts("relay", "b", 500, 3000),
    ]
    flows = [make_flow("a", "b", count=40, size=10_000, lifetime=2000)]
    flows.append(make_flow("c", "b", count=100, size=10_000))
    run = run_network(
        contacts,
        flows,
        storage={"relay": 500_000},
        settings=["routing.algorithm=cgr", f"ltp.block_size={block_size}"],
        faults=[make_fault("a", "relay", 390, 400)],
    )
    explanation = explain_bundle(run, "flow0:23")
    assert explanation.cause.title == "Relay overflow at relay"
    assert event in explanation.format_text()


def test_overflow_is_not_blamed_on_an_outage_toward_the_source(run_network):
    contacts = [
        *make_bidirectional_contacts("a", "relay", 0, 3000),
        *make_bidirectional_contacts("relay", "b", 1000, 3000),
    ]
    flows = [make_flow("a", "b", start=100, count=100, size=10_000)]
    faults = [make_fault("relay", "a", 10, 50)]
    run = run_network(contacts, flows, storage={"relay": 500_000}, faults=faults)
    advice = get_leading_advice(run)
    assert advice.title == "Full relay store at relay"
    assert "relay->a was down" not in str(advice)
    assert "nodes.a.storage" not in str(list_run_changes(run))


@pytest.mark.parametrize("key", ["block_size", "custody_timeout"])
def test_remedies_for_loss_on_a_one_way_link_help(run_network, key):
    contacts = [
        make_bidirectional_contacts("a", "b", start, start + 50)[0] for start in (200, 400, 600)
    ]
    options = {"faults": [make_fault("a", "b", loss=0.02)], "end": 1000}  # the plan states no loss
    flows = [make_flow("a", "b", count=1000, size=500, interval=0.1, lifetime=800)]
    settings = ["ltp.block_size=20kB", "custody.partial_blocks=false"]
    before = run_network(contacts, flows, settings=settings, **options)
    (finding,) = list_findings(before, 3)
    assert "No planned route leads from b back to a" in finding.advice.evidence[1]
    assert "the link lost segments" in explain_bundle(before, finding.example).format_text()
    settings += find_assignments(before, key)
    after = run_network(contacts, flows, settings=settings, **options)
    assert 3 * count_undelivered(after) < count_undelivered(before)


def test_full_source_with_no_return_route_needs_a_shorter_lifetime(run_network):
    contacts = make_bidirectional_contacts("a", "b", 0, 3000)[:1]
    flows = [make_flow("a", "b", count=100, interval=20, lifetime=2000)]
    before = run_network(contacts, flows, storage={"a": 50_000})
    assert get_leading_advice(before).title == "Source storage full at a"
    _, change, _ = (item for item in list_run_changes(before) if item.group == "shorter-lifetime")
    settings = [*change.assignments]
    assert settings == ["flows.flow*.lifetime=4 min 10 s"]
    after = run_network(contacts, flows, storage={"a": 50_000}, settings=settings)
    assert count_undelivered(after) == 0


def test_relay_filled_by_blocks_in_repair_needs_smaller_blocks(run_network):
    contacts = make_bidirectional_contacts("a", "relay", 0, 9000) + make_bidirectional_contacts(
        "relay", "b", 0, 9000, 1e6, 300, 0.005
    )
    flows = [make_flow("a", "b", count=80, size=400_000)]
    storage = {"relay": 4_000_000}
    before = run_network(contacts, flows, storage=storage)
    advice = get_leading_advice(before)
    assert advice.title == "Relay overflow at relay"
    assert "with a segment loss of up to 0.5%" in str(advice.evidence)
    settings = find_assignments(before, "max_bundle_size")
    after = run_network(contacts, flows, storage=storage, settings=settings)
    assert 3 * count_undelivered(after) < count_undelivered(before)


def test_some_candidate_lifetime_suffices_however_late_the_route(run_network):
    contacts, flows = (
        make_bidirectional_contacts("a", "b", 36_170, 37_000),
        [make_flow("a", "b", lifetime=100)],
    )
    settings = find_assignments(run_network(contacts, flows), "lifetime")
    assert count_undelivered(run_network(contacts, flows, settings=settings)) == 0


@pytest.mark.parametrize(
    ("title", "text", "fault"),
    [
        (
            "Reduced rate on a->b",
            "had 25.0% of their planned volume",
            make_fault("a", "b", rate=25_000),
        ),
        ("Outages on b->a", "did not take place", make_fault("b", "a", 0, 3000)),
    ],
)
def test_departure_from_the_plan_is_not_a_lack_of_planned_capacity(run_network, title, text, fault):
    starts = range(0, 3000, 500)
    contacts = [
        row
        for start in starts
        for row in make_bidirectional_contacts("a", "b", start, start + 100, 1e5)
    ]
    flows = [make_flow("a", "b", count=40, size=100_000, interval=0.1, lifetime=1700)]
    assert count_undelivered(run_network(contacts, flows)) == 0
    findings = list_findings(run_network(contacts, flows, faults=[fault]), 3)
    evidence = {finding.advice.title: finding.advice.evidence[0] for finding in findings}
    assert text in evidence[title]
    assert "Insufficient" not in str(evidence)


@pytest.mark.parametrize("node", ["a", "relay"])
def test_full_node_names_the_reduced_rate(run_network, node):
    contacts = make_bidirectional_contacts("a", "relay", 0, 3000) + make_bidirectional_contacts(
        "relay", "b", 0, 3000
    )
    faults = [make_fault(node, "b" if node == "relay" else "relay", rate=20_000)]
    flows = [make_flow("a", "b", count=100, size=10_000)]
    run = run_network(contacts, flows, storage={node: 500_000}, faults=faults)
    expected = "the planned rate on a->relay" if node == "a" else "7.5 MB of the planned 375 MB"
    assert expected in str(get_leading_advice(run).evidence)


def test_submission_larger_than_the_destination_has_one_cause(run_network):
    flows = [make_flow("a", "b", count=20, size=100_000, interval=100, lifetime=500)]
    run = run_network(make_bidirectional_contacts("a", "b", 0, 3000), flows, storage={"b": 50_000})
    (finding,) = list_findings(run, 3)
    assert finding.advice.title == "Submission larger than the storage of b"


@pytest.mark.parametrize(
    ("link_type", "title"), [("ka", "Lifetime shorter than any route"), ("up", "No planned route")]
)
def test_policy_that_forbids_the_timely_route_is_the_cause(tmp_path, link_type, title):
    (tmp_path / "plan.csv").write_text(
        "from,to,start,end,rate_bps,delay,type\n"
        "a,b,0,900,1e6,1,x\na,b,500,900,1e6,1,ka\nb,a,0,900,1e6,1,up\n"
    )
    (tmp_path / "scenario.toml").write_text(f"""
        files.planned_contacts = "plan.csv"
        flows = [{{source = "a", destination = "b", size = 100, count = 1, lifetime = 200}}]
        policies = [{{node = "a", source = "a", destination = "b", link_types = ["{link_type}"]}}]
    """)
    advice = get_leading_advice(
        create_run(tmp_path / "run", build_run_config(load_scenario(tmp_path)))
    )
    assert advice.title == f"{title} from a to b"
    assert advice.evidence[-1].startswith("A policy restricts")


def test_promptly_repaired_loss_does_not_explain_an_overload(run_network):
    contacts = make_bidirectional_contacts("a", "b", 0, 100, 1e6, 0.1, 0.005)
    flows = [make_flow("a", "b", count=40, size=1_000_000, interval=0.1, lifetime=500)]
    run = run_network(contacts, flows, end=1000, settings=["routing.algorithm=cgr"])
    first, *others = list_findings(run, 9)
    assert first.advice.title == "Insufficient contact capacity on a->b"
    assert sum(finding.sizes.total() for finding in others) <= 1_000_000  # of 28 MB


def test_full_store_without_a_loss_is_not_an_overflow(run_network):
    contacts = [
        *make_bidirectional_contacts("a", "relay", 0, 3000),
        *make_bidirectional_contacts("relay", "b", 1000, 3000),
    ]
    flows = [make_flow("a", "b", count=100, size=10_000)]
    run = run_network(contacts, flows, storage={"relay": 500_000})
    assert count_undelivered(run) == 0
    assert [item.advice.title for item in list_findings(run, 3)] == ["Full relay store at relay"]


def test_built_in_overflow_shows_its_full_store_and_outage_without_replays(tmp_path):
    run_config = build_run_config(generate_relay_overflow(scale=0.001), payload_mode="virtual")
    advice = list_findings(create_run(tmp_path, run_config), 3, replay_seconds=0)[-1].advice
    assert advice.title == "Full relay store at relay"
    assert advice.evidence[-1].startswith("relay->station was down for 5.96 d")
