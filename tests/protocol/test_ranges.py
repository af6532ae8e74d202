from hypothesis import given, settings
from hypothesis import strategies as st

from lighttime.protocol.ranges import (
    add_range,
    find_missing,
    find_present,
    measure_ranges,
    merge_ranges,
)

RANGES = st.tuples(st.integers(0, 40), st.integers(1, 8)).map(lambda r: (r[0], r[0] + r[1]))


def expand_ranges(bounds):
    assert bounds == sorted(set(bounds))
    return {
        n for start, end in zip(bounds[::2], bounds[1::2], strict=True) for n in range(start, end)
    }


@settings(max_examples=200)
@given(st.lists(RANGES, max_size=8), RANGES)
def test_range_operations_match_sets(added, query):
    bounds, expected = [], set()
    for start, end in added:
        add_range(bounds, start, end)
        expected.update(range(start, end))
    assert expand_ranges(bounds) == expected
    assert measure_ranges(bounds) == len(expected)
    assert expand_ranges(find_present(bounds, *query)) == set(range(*query)) & expected
    assert expand_ranges(find_missing(bounds, *query)) == set(range(*query)) - expected


def list_bounds(members):
    return sorted(members ^ {member + 1 for member in members})


@settings(derandomize=True, max_examples=300)
@given(st.sets(st.integers(0, 24)), st.sets(st.integers(0, 24)))
def test_merge_gives_the_union_and_counts_the_intersection(first, second):
    bounds = list_bounds(first)
    assert merge_ranges(bounds, list_bounds(second)) == len(first & second)
    assert bounds == list_bounds(first | second)
