from collections import Counter

import pytest

from lighttime.cluster.placement import epochs
from lighttime.emulator.mirror import ownership
from lighttime.store import history
from verification.replica_model import ViolationError, check_seed


def test_no_sequence_of_host_faults_loses_a_bundle():
    counts = sum(map(check_seed, range(150)), Counter())
    outcomes = ("bundles", "recoveries", "refusals", "reported losses", "FencedError")
    assert all(counts[outcome] for outcome in outcomes), counts


@pytest.mark.parametrize(
    ("owner", "name", "defect"),
    [
        (epochs, "may_have_served", lambda layout, inventories, record: record.has_served),
        (epochs, "may_have_served", lambda *_: True),
        (history.ReplicaSelection, "_check_currency", lambda _, history, __: history.sequence > 0),
        (ownership, "find_blocking_term", lambda *_: None),
    ],
)
def test_search_finds_a_removed_rule(monkeypatch, owner, name, defect):
    monkeypatch.setattr(owner, name, defect)
    with pytest.raises(ViolationError):
        list(map(check_seed, range(1000)))


def test_run_continues_once_the_only_witness_of_an_unserved_epoch_returns():
    check_seed(502_127)
