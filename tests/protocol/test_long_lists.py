"""Holdings and locations with more ranges than a plain list edits in constant time."""

from bisect import bisect_left
from random import Random

import pytest

from lighttime.protocol.bp.header import Header
from lighttime.protocol.custody.holdings import BundleRange, Holding
from lighttime.protocol.custody.locations import LocationTable
from lighttime.protocol.custody.records import Location
from lighttime.protocol.list_splice import MIN_LONG_LENGTH, splice_items
from tests.support.agent_pair import AgentPair

COUNT = 3 * MIN_LONG_LENGTH
HEADER = Header(0, 0, 1, 1, 1, 0, 1, 1, 0, 1, 1000, 1000, 0, 1000)


def test_removals_near_the_front_move_a_constant_number_of_items_each():
    items, start, moved_count = list(range(20 * MIN_LONG_LENGTH)), 0, 0
    for _ in range(10 * MIN_LONG_LENGTH):
        length = len(items)
        start = splice_items(items, start, start + 1, start + 2, [], None)
        moved_count += len(items) * (len(items) != length)
    assert items[start:] == [0, *range(10 * MIN_LONG_LENGTH + 1, 20 * MIN_LONG_LENGTH)]
    assert moved_count <= 10 * 10 * MIN_LONG_LENGTH


def generate_edits(seed):
    """Yield a number, whether it is added, and all numbers. Most edits are near the front."""
    random, numbers = Random(seed), []
    for number in range(COUNT):
        numbers.append(number)
        yield number, True, numbers
    while numbers:
        if random.random() < 0.2 and numbers[0]:
            numbers.insert(0, numbers[0] - 1)
            yield numbers[0], True, numbers
        else:
            index = random.randrange(min(len(numbers), random.choice([1, 1, 30, COUNT])))
            yield numbers.pop(index), False, numbers


@pytest.mark.parametrize("seed", range(2))
def test_long_holding_matches_a_list(seed):
    holding, ranges = Holding(AgentPair([10**6] * 2).agents[0].context, HEADER, b"", 1), {}
    for step, (number, is_added, numbers) in enumerate(generate_edits(seed)):
        if is_added:
            ranges[number] = BundleRange(holding, number, 1, 0, -1)
            holding.insert_range(ranges[number])
        else:
            holding.remove_range(ranges.pop(number))
        assert holding.has_ranges() == bool(numbers)
        assert holding.has_bundles(number, number + 1) == is_added
        assert holding.find_index(number) == bisect_left(numbers, number)
        expected = [ranges[item] for item in range(number - 2, number + 3) if item in ranges]
        assert holding.select_ranges(number - 2, number + 3) == expected
        if numbers:
            assert holding.get_range(0) is ranges[numbers[0]]
        if step % 1000 == 0:
            assert [item.first for item in holding.ranges] == numbers


@pytest.mark.parametrize("seed", range(2))
def test_long_location_table_matches_a_list(seed):
    table = LocationTable()
    for step, (number, is_added, numbers) in enumerate(generate_edits(seed)):
        if is_added:
            table.add_location(Location(HEADER.stream, HEADER.offset, number, 1, 9, number, 0, 0))
        else:
            assert [item.position for item in table.remove_locations(HEADER, number, 1)] == [number]
        assert table.is_empty() == (not numbers)
        assert len(table.find_locations(HEADER, number, 1)) == is_added
        if step % 100 == 0:
            assert [item.first for item in table.list_locations()] == numbers
