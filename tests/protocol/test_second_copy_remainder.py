"""The remainder of a second copy needs no booking once it fits the passes of its route."""

from lighttime.ledger import schema
from tests.protocol.test_stalls import replay_audited
from tests.support.scenarios import make_bidirectional_contacts, make_flow


def test_last_fragments_of_a_second_copy_pass_a_small_relay():
    actual = make_bidirectional_contacts("a", "c", 8000, 9000)
    for start in range(500, 8000, 2000):
        actual += [
            ("a", "b", start, start + 75, 256_000),
            ("b", "a", start, start + 80, 256_000),
            ("b", "c", start + 1000, start + 1029),
            ("c", "b", start + 1000, start + 1034),
        ]
    contacts = [("a", "c", 10, 53), *actual]
    flows = [make_flow("a", "c", size=4_000_000, lifetime=6000)]
    run = replay_audited(contacts, flows, actual=actual, storage={"b": 1_800_000})
    assert run.sum_field(schema.DELIVER) == 1
