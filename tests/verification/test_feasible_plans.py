"""The witnesses of the wide plans are proofs, and the validator rejects those that are not."""

from functools import cache

import numpy as np
import pytest

from lighttime.emulator.in_process import run_in_process
from lighttime.ledger.schema import FIELDS, ROW_WIDTH, TRANSMIT
from lighttime.plan.constants import BULK, EXPEDITED, NORMAL
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_flow,
    make_run_config,
    make_scenario,
)
from verification.feasible.validator import (
    WitnessError,
    compute_data_bound,
    compute_feedback_bound,
    validate_witness,
)
from verification.feasible.wide import generate_with_witness
from verification.feasible.witness import Transfer
from verification.feasible_plans import check_scenario

SEEDS = (1, 3, 4, 5, 12)  # one of each shape
generate_cached = cache(generate_with_witness)


@pytest.mark.parametrize("seed", SEEDS)
def test_witness_of_a_wide_plan_is_valid(seed):
    scenario, witness = generate_cached(seed)
    assert 10 <= len(scenario.plan.nodes) <= 40
    assert witness
    validate_witness(scenario, witness)


@pytest.mark.parametrize("seed", SEEDS)
def test_default_router_delivers_a_wide_plan(seed):
    assert check_scenario(generate_cached(seed)[0]) == []


def test_witnesses_use_every_feature():
    features = set()
    for scenario, witness in map(generate_cached, SEEDS):
        plan = scenario.plan
        names = [node.name for node in plan.nodes]
        ends = zip(plan.link_source, plan.link_destination, strict=True)
        pairs = {(names[sender], names[receiver]) for sender, receiver in ends}
        sources = {path[0].sender for path in witness.values()}
        priorities = {}
        for (flow, sequence_number), path in witness.items():
            for hop_index, transfer in enumerate(path):
                link_priorities = priorities.setdefault(transfer[:2], set())
                link_priorities.add(plan.flows[flow].priority)
                checks = {
                    "periodic flow": sequence_number > 0,
                    "one-way link": (transfer.receiver, transfer.sender) not in pairs,
                    "relay with traffic": hop_index > 0 and transfer.sender in sources,
                    "repair": transfer.reports,
                    "three priorities on a link": link_priorities == {BULK, NORMAL, EXPEDITED},
                }
                features |= {name for name, is_used in checks.items() if is_used}
    assert features == set(checks)


def validate_example(
    *, loss=0, lifetime=400, storage=20_000, priority=BULK, has_return=True, **changes
):
    """Validate three submissions from a to b; `changes` replace fields of the first's transfer."""
    contacts = make_bidirectional_contacts("a", "b", 0, 1000, 80_000, 1, loss)[: 1 + has_return]
    flows = [
        make_flow("a", "b", size=10_000, lifetime=lifetime),
        make_flow("a", "b", size=10_000, start=200, priority=priority),
        make_flow("a", "b", size=100, start=5, priority=priority),
    ]
    witness = {
        (0, 0): [Transfer("a", "b", [(10, 12)], [], [(140, 141)])._replace(**changes)],
        (1, 0): [Transfer("a", "b", [(210, 212)], [], [])],
        (2, 0): [Transfer("a", "b", [(20, 21)], [], [])],
    }
    validate_witness(make_scenario(contacts, flows, storage={"a": storage}), witness)


def test_validator_accepts_a_correct_witness():
    validate_example()


@pytest.mark.parametrize(
    ("rule", "changes"),
    [
        ("path", {"sender": "b"}),
        ("contact", {"data": [(999, 1001)]}),
        ("contact", {"has_return": False}),
        ("causality", {"data": [(0, 2)]}),
        ("causality", {"signals": [(20, 21)]}),
        ("causality", {"data": [(10, 12), (16, 18)], "reports": [(14, 15)]}),
        ("volume", {"data": [(10, 11.1)]}),
        ("volume", {"signals": [(140, 140.01)]}),
        ("repair", {"loss": 0.001}),
        ("repair", {"loss": 0.001, "data": [(10, 12), (40, 42)], "reports": [(30, 31)]}),
        (
            "signal",
            {
                "loss": 1e-4,
                "data": [(10, 12), (40, 42)],
                "reports": [(30, 31)],
                "signals": [(180, 181)],
            },
        ),
        ("lifetime", {"lifetime": 14}),
        ("overlap", {"data": [(19, 21)], "signals": [(150, 151)]}),
        ("priority", {"priority": EXPEDITED}),
        ("storage", {"storage": 12_000}),
        ("storage", {"signals": []}),
        ("storage", {"signals": [(199, 200)]}),
    ],
)
def test_validator_rejects_a_broken_rule(rule, changes):
    with pytest.raises(WitnessError, match=f"^{rule}:"):
        validate_example(**changes)


@pytest.mark.parametrize("size", [100, 513, 100_000])
def test_size_bounds_of_the_validator_cover_the_protocol(size):
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 1000),
        [make_flow("a", "b", size=size)],
        settings=["max_bundle_size=512"],
        payload_mode="virtual",
    )
    size_column = 2 + FIELDS[TRANSMIT].index("size")
    tables = [
        np.frombuffer(ledger, np.int64).reshape(-1, ROW_WIDTH)
        for ledger in run_in_process(run_config)
    ]
    sent, answered = (rows[rows[:, 1] == TRANSMIT, size_column].sum() for rows in tables)
    assert size < sent <= compute_data_bound(size, run_config.settings.ltp.segment_size)
    assert 0 < answered <= compute_feedback_bound(size)
