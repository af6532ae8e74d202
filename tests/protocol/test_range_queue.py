"""`RangeQueue` against a sorted list of single bundles."""

from random import Random

import pytest

from lighttime.protocol import queues
from lighttime.protocol.bp.header import Header
from lighttime.protocol.custody.holdings import BundleRange, Holding
from lighttime.protocol.queues import RangeQueue
from tests.support.agent_pair import AgentPair

BUNDLE_COUNT = 400  # of each holding


class ExpiryQueue(RangeQueue):
    def get_key(self, bundle_range):
        return bundle_range.get_first_expiry()


def create_ranges(random, context):
    """Return all bundles of several fragment holdings, with ties among their expiries."""
    ranges = []
    for stream in range(12):
        timing = (1, random.randrange(50), random.choice([1, 2, 7]), 1000)
        header = Header(stream, 0, 1, 1, 1, 0, 1, *timing, 2000, 0, 1000)
        holding = Holding(context, header, b"", random.randint(1, 9))
        first = 0
        while first < BUNDLE_COUNT:
            count = min(random.randint(1, 5), BUNDLE_COUNT - first)
            ranges.append(BundleRange(holding, first, count, 0, -1))
            holding.insert_range(ranges[-1])
            first += count
    return ranges


def measure_ranges(ranges):
    return sum(item.count * item.encoded_size for item in ranges)


def assert_matches_list(random, queue, holdings):
    members = [item for holding in holdings for item in holding.ranges if item.owner is queue]
    expected = sorted(members, key=lambda item: (item.expiry, item.first, item.queue_order))
    assert queue.list_ranges() == expected
    assert queue.size == measure_ranges(expected)
    assert (queue.get_head(), queue.get_last_range()) == (expected[0], expected[-1])
    for key in (
        0,
        expected[-1].expiry + 1,
        *(item.expiry for item in random.choices(expected, k=3)),
    ):
        below = [item for item in expected if item.expiry < key]
        assert queue.measure_below(key) == measure_ranges(below)
        assert queue.find_range(key) is [*expected, None][len(below)]
    for index in (0, len(expected) - 1, random.randrange(len(expected))):
        inner_offset = random.randrange(measure_ranges([expected[index]]))
        offset = measure_ranges(expected[:index]) + inner_offset
        assert queue.find_offset(offset) == (expected[index], inner_offset)
    with pytest.raises(IndexError):
        queue.find_offset(queue.size)


@pytest.mark.parametrize("seed", range(3))
def test_queue_matches_a_sorted_list(seed):
    random = Random(seed)
    ranges = create_ranges(random, AgentPair([10**6] * 2).agents[0].context)
    holdings = list(dict.fromkeys(item.holding for item in ranges))
    queue = ExpiryQueue(0, -1)
    for item in random.sample(ranges, len(ranges)):
        item.move_to(queue)
    assert len(ranges) > 2 * queues._MAX_CHUNK_LENGTH
    for step in range(4000):
        item = random.choice(random.choice(holdings).ranges)
        operation = random.randrange(4)
        if item.owner is None:
            item.move_to(queue)
        elif operation == 0:
            item.move_to(None)
        elif operation == 1 and item.count > 1:
            item.split(random.randrange(1, item.count))
        elif operation == 2 and (previous := item.find_joinable()):
            previous.join(item)
        elif operation == 3:
            queue.split_at_expiry(item.get_last_expiry())
        if step % 100 == 0:
            assert_matches_list(random, queue, holdings)
    for step, item in enumerate(queue.list_ranges()[:-1]):
        item.move_to(None)
        if step % 100 == 0:
            assert_matches_list(random, queue, holdings)


def test_split_at_expiry_makes_the_prefix_sum_exact():
    random = Random(0)
    ranges = create_ranges(random, AgentPair([10**6] * 2).agents[0].context)
    holding, queue = ranges[0].holding, ExpiryQueue(0, -1)
    for item in list(holding.ranges):
        item.move_to(queue)
    for sequence in random.sample(range(BUNDLE_COUNT), 100):
        queue.split_at_expiry(holding.get_expiry(sequence))
        assert queue.measure_below(holding.get_expiry(sequence)) == sequence * holding.encoded_size


def test_holding_finds_an_index_whatever_it_searched_before():
    random = Random(0)
    holding = create_ranges(random, AgentPair([10**6] * 2).agents[0].context)[0].holding
    while holding.ranges:
        first = random.randint(-1, BUNDLE_COUNT)
        for number in (first, first + 1, first - 1, first + 5):
            assert holding.find_index(number) == sum(item.first < number for item in holding.ranges)
        holding.remove_range(random.choice(holding.ranges))
