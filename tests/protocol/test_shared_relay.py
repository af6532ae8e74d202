"""Two sources share a small relay, and one has more data than its share of the storage."""

from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED
from tests.protocol.test_stalls import replay_audited
from tests.support.scenarios import make_bidirectional_contacts, make_flow


def test_bundles_beyond_one_share_leave_storage_for_another_source():
    contacts = make_bidirectional_contacts("large_relay", "earth", 970, 1070, 4800, 600)
    for offset in (0, 10_000):
        contacts += make_bidirectional_contacts(
            "lander", "relay", offset + 1436, offset + 1536, 4800, 0.01
        )
        contacts += make_bidirectional_contacts(
            "rover", "relay", offset + 22, offset + 122, 64_000, 0.01
        )
        contacts += make_bidirectional_contacts(
            "rover", "large_relay", offset + 867, offset + 967, 4800, 0.01
        )
    for start in range(2099, 20_000, 5000):
        contacts += make_bidirectional_contacts("relay", "earth", start, start + 600, 10_666, 20)
    small = {"size": 2000, "count": 30, "lifetime": 10_000, "priority": EXPEDITED}
    bulk = {"size": 20_000, "count": 30, "lifetime": 10_000, "priority": BULK}
    large = {"size": 20_000, "count": 10, "lifetime": 5000, "priority": EXPEDITED}
    flows = [
        make_flow("lander", "earth", start=339, interval=10, **small),
        make_flow("rover", "earth", start=72, interval=333, **bulk),
        make_flow("rover", "earth", start=7, **large),
    ]
    storage = {"relay": 120_000, "large_relay": 600_000}
    run = replay_audited(
        contacts, flows, storage=storage, non_transit=("lander", "rover"), end=21_000
    )
    assert run.sum_field(schema.DELIVER) >= 20
