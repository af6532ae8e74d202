"""A fault is blamed for about the bytes that a run without it delivers."""

from collections import Counter

import pytest

from lighttime.analysis.explain.causes import list_findings
from tests.support.finished_runs import create_run
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)

STEADY_FLOW = make_flow("a", "b", count=100, size=20_000, interval=10, lifetime=2000)
LONG_PASS = make_bidirectional_contacts(
    "a", "b", 0, 1100, 32_000, 1
)  # 4.4 MB for the 2 MB of STEADY_FLOW
TWO_PASSES = [
    *make_bidirectional_contacts("a", "b", 0, 500, 64_000, 1),
    *make_bidirectional_contacts("a", "b", 1050, 1200, 64_000, 1),
]


def measure_causes(directory, contacts, flows, **options):
    """Return the undelivered bytes by the title of their cause, whether it is joint or not."""
    run = create_run(directory, make_run_config(contacts, flows, end=4000, **options))
    sizes = Counter()
    for finding in list_findings(run, 9, 600):
        sizes[finding.advice.title.partition(" (jointly")[0]] += finding.sizes.total()
    for finding in list_findings(run, 9, 0):  # no bound shows a fault or a lack of capacity here
        title = finding.advice.title
        assert not finding.example or title.startswith(("Facts only", "Lifetime shorter"))
    return sizes


def test_brief_crash_is_not_blamed_for_an_earlier_downtime(tmp_path):
    crashes = [("b", 0, 500), ("a", 1100, 1)]
    baseline = measure_causes(tmp_path / "baseline", TWO_PASSES, [STEADY_FLOW], crashes=crashes[:1])
    sizes = measure_causes(tmp_path / "both", TWO_PASSES, [STEADY_FLOW], crashes=crashes)
    assert sizes.most_common(1)[0][0] == "b was down"
    assert sizes["a was down"] <= sizes.total() - baseline.total() + 40_000


@pytest.mark.parametrize("node", ["b", "relay"])
@pytest.mark.parametrize("storage", [500_000, 10**9])
def test_downtime_is_blamed_for_the_later_bundles_that_its_backlog_displaced(
    tmp_path, node, storage
):
    contacts = [
        *make_bidirectional_contacts("a", "relay", 0, 1100, 1e6),
        *make_bidirectional_contacts("relay", "b", 0, 1100, 32_000),
    ]
    options = {"storage": {"relay": storage}, "settings": ["custody_signal_delay=1s"]}
    assert not measure_causes(tmp_path / "baseline", contacts, [STEADY_FLOW], **options).total()
    crashes = [(node, 0, 700)]
    sizes = measure_causes(tmp_path / "crash", contacts, [STEADY_FLOW], crashes=crashes, **options)
    assert sizes[f"{node} was down"] >= 0.9 * sizes.total() > 0


def test_downtime_that_ends_within_the_pass_is_the_only_cause(tmp_path):
    sizes = measure_causes(tmp_path, LONG_PASS, [STEADY_FLOW], crashes=[("b", 0, 700)])
    assert list(sizes) == ["b was down"]


@pytest.mark.parametrize(
    ("early_count", "downtime"),
    [(10, 200), (10, 700), (30, 700)],
    ids=["drained backlog", "mostly unused volume", "larger backlog"],
)
def test_downtime_is_blamed_for_no_more_than_the_backlog_that_it_left(
    tmp_path, early_count, downtime
):
    """A burst of 4 MB at 700 s exceeds the rest of the pass."""
    flows = [
        STEADY_FLOW | {"name": "early", "count": early_count},
        STEADY_FLOW | {"name": "burst", "count": 200, "start": 700, "interval": 0.1},
    ]
    baseline = measure_causes(tmp_path / "baseline", LONG_PASS, flows)
    sizes = measure_causes(tmp_path / "crash", LONG_PASS, flows, crashes=[("b", 0, downtime)])
    assert sizes["b was down"] == pytest.approx(sizes.total() - baseline.total(), abs=100_000)


def test_outage_that_ends_within_the_pass_is_not_blamed_on_capacity(tmp_path):
    sizes = measure_causes(
        tmp_path, LONG_PASS, [STEADY_FLOW], faults=[make_fault("a", "b", 0, 700)]
    )
    assert sizes.total() > 0 == sizes["Insufficient contact capacity on a->b"]


def test_segment_loss_that_ends_within_the_pass_is_not_blamed_on_capacity(tmp_path):
    faults = [make_fault("a", "b", 0, 700, loss=0.95)]
    sizes = measure_causes(tmp_path, LONG_PASS, [STEADY_FLOW], faults=faults)
    assert sizes.total() > 0 == sizes["Insufficient contact capacity on a->b"]


def test_downtime_is_only_a_joint_cause_if_a_full_relay_loses_as_much_without_it(tmp_path):
    contacts = [
        *make_bidirectional_contacts("a", "r", 290, 339, 5e5, 1),
        *make_bidirectional_contacts("r", "b", 0, 500, 64_000, 30),
    ]
    flows = [STEADY_FLOW | {"start": 139, "interval": 1, "lifetime": 800}]
    options = {"storage": {"r": 500_000}}
    baseline = measure_causes(tmp_path / "baseline", contacts, flows, **options)
    run_config = make_run_config(contacts, flows, end=4000, crashes=[("r", 306, 30)], **options)
    findings = list_findings(create_run(tmp_path / "crash", run_config), 9, 600)
    assert sum(finding.sizes.total() for finding in findings) == baseline.total()
    (advice,) = (item.advice for item in findings if item.advice.title.startswith("r was down"))
    assert advice.title == "r was down (jointly with: Relay overflow at r)"
    assert advice.evidence[-1] == "Without those other changes, it recovers 0 B."


def test_brief_crash_before_a_full_relay_is_blamed_for_no_more_than_it_removed(tmp_path):
    contacts = [
        *make_bidirectional_contacts("a", "r", 100, 515, 64_000, 1),
        *make_bidirectional_contacts("r", "b", 100, 658, 2e5, 30),
    ]
    flows = [STEADY_FLOW | {"count": 200, "interval": 1, "lifetime": 200}]
    options = {"storage": {"r": 500_000}, "crashes": [("a", 259, 5)]}  # removes 40 kB
    assert measure_causes(tmp_path, contacts, flows, **options)["a was down"] <= 100_000


def test_restart_is_blamed_for_the_transfers_that_it_interrupted(tmp_path):
    assert not measure_causes(tmp_path / "baseline", TWO_PASSES, [STEADY_FLOW]).total()
    sizes = measure_causes(tmp_path / "crash", TWO_PASSES, [STEADY_FLOW], crashes=[("a", 1100, 1)])
    assert list(sizes) == ["a was down"]
