"""After the last return contact, a relay that was full gets no bundle that has a better chance."""

import pytest

from lighttime.ledger import schema
from tests.protocol.test_stalls import replay_audited
from tests.support.scenarios import make_bidirectional_contacts, make_flow


def count_delivered(algorithm, additional_contacts):
    contacts = [
        ("a", "relay", 0, 20_000, 256_000, 5),
        ("relay", "a", 0, 1000, 256_000, 5),
        *make_bidirectional_contacts("relay", "b", 5000, 20_000, 256_000, 5),
        *additional_contacts,
    ]
    run = replay_audited(
        contacts,
        [make_flow("a", "b", count=60, size=50_000)],
        storage={"relay": 1_000_000},
        settings=[f"routing.algorithm={algorithm}"],
    )
    return run.sum_field(schema.DELIVER)


@pytest.mark.parametrize("algorithm", ["balanced", "sabr"])
def test_backlog_waits_for_a_detour(algorithm):
    assert count_delivered(algorithm, [("a", "b", 15_000, 20_000, 256_000, 5)]) == 60


@pytest.mark.parametrize("algorithm", ["balanced", "cgr"])
@pytest.mark.parametrize("dead_end", [[], [("a", "c", 0, 20_000)]])
def test_backlog_waits_until_the_relay_can_have_drained(algorithm, dead_end):
    assert count_delivered(algorithm, dead_end) == 60


@pytest.mark.parametrize("algorithm", ["balanced", "cgr", "sabr"])
@pytest.mark.parametrize("later_pass", [[], [("a", "relay", 15_000, 15_600, 256_000, 5)]])
def test_last_timely_pass_to_a_drained_relay_is_used_before_its_next_signal(algorithm, later_pass):
    contacts = [
        *make_bidirectional_contacts("a", "relay", 0, 600, 256_000, 5),
        *make_bidirectional_contacts("relay", "b", 5000, 5600, 256_000, 5),
        ("a", "relay", 7000, 7600, 256_000, 5),
        ("relay", "a", 8000, 20_000, 256_000, 5),
        *make_bidirectional_contacts("relay", "b", 10_000, 10_600, 256_000, 5),
        *later_pass,
    ]
    run = replay_audited(
        contacts,
        [make_flow("a", "b", count=30, size=50_000)],
        storage={"relay": 1_000_000},
        settings=[f"routing.algorithm={algorithm}"],
    )
    assert run.sum_field(schema.DELIVER) == 30
