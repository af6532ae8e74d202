"""The sender's count of bytes in flight, by traffic class."""

from collections import Counter
from random import Random

from lighttime.protocol.custody.budget import StorageBudget
from lighttime.protocol.custody.credit import StorageCredit
from lighttime.protocol.custody.storage_status import Credit

CLASSES = [destination << 8 for destination in range(2, 8)]
ADVERTISED = Credit(9000, [4000] * 4, {CLASSES[0]: 4500, CLASSES[1]: 100})


def make_credit(sizes):
    credit = StorageCredit(1, StorageBudget(10_000))
    for traffic_class, size in sizes.items():
        credit.add_in_flight(traffic_class, size)
    credit.apply_advertisement(ADVERTISED)
    return credit


def test_class_without_an_own_size_shares_the_default_with_the_others():
    credit = make_credit({CLASSES[0]: 700, CLASSES[2]: 1000, CLASSES[3]: 300})
    assert credit.count_sendable(CLASSES[2], 1) == 4000 - 1000 - 300 - (700 - 500)


def test_credit_depends_only_on_the_sums_by_class():
    random, sizes, credit = Random(0), Counter(), make_credit({})
    for _ in range(500):
        traffic_class = random.choice(CLASSES)
        size = random.choice([-sizes[traffic_class], random.randrange(400)])
        sizes[traffic_class] += size
        credit.add_in_flight(traffic_class, size)
        expected = make_credit(+sizes)
        for other in CLASSES:
            assert credit.count_sendable(other, 1) == expected.count_sendable(other, 1)
