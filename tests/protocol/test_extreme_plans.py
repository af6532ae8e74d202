"""Plans with passes or loss rates near the limits of the input."""

import pytest

from lighttime.ledger import schema
from tests.protocol.test_stalls import replay_audited
from tests.support.scenarios import make_bidirectional_contacts, make_flow

RELAY_CONTACTS = [
    *make_bidirectional_contacts("a", "relay", 2000, 2600),
    *make_bidirectional_contacts("relay", "b", 3000, 3600),
]


def mark_expected_failure(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, reason=reason))


@pytest.mark.parametrize("duration", [2, 2.5, 3, 3.5, 4, 5])
def test_bundle_does_not_wait_for_passes_without_space_for_its_segment(duration):
    contacts = list(RELAY_CONTACTS)
    for start in range(300, 3600, 600):
        contacts += make_bidirectional_contacts("a", "b", start, start + duration, 400)
    run = replay_audited(contacts, [make_flow("a", "b", size=10)])
    assert run.sum_field(schema.DELIVER) == 1


@pytest.mark.parametrize(
    "loss", [0.5, mark_expected_failure(0.9, "cancelled blocks take the same link again"), 1.0]
)
def test_link_on_which_no_block_completes_is_avoided(loss):
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 100_000, 1e6, 1, loss),
        *make_bidirectional_contacts("a", "relay", 20_000, 20_600),
        *make_bidirectional_contacts("relay", "b", 30_000, 30_600),
    ]
    run = replay_audited(contacts, [make_flow("a", "b", count=5, size=100_000, interval=100)])
    assert run.sum_field(schema.DELIVER) == 5
