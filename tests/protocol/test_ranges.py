from hypothesis import given, settings
from hypothesis import strategies as st
from librt.vecs import vec
from mypy_extensions import i64

from lighttime.protocol.range_vectors import (
    count_common,
    count_members,
    covers_prefix,
    intersect_range,
    subtract_ranges,
    unite_ranges,
)
from lighttime.protocol.ranges import add_range, find_missing, find_present, measure_ranges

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


def create_vector(members):
    return vec[i64](sorted(members ^ {member + 1 for member in members}))


@settings(derandomize=True, max_examples=300)
@given(st.sets(st.integers(0, 24)), st.sets(st.integers(0, 24)), RANGES)
def test_vector_operations_match_sets(first, second, query):
    bounds, other, queried = create_vector(first), create_vector(second), set(range(*query))
    assert unite_ranges(bounds, other) == create_vector(first | second)
    assert intersect_range(bounds, *query) == create_vector(queried & first)
    assert subtract_ranges(*query, bounds) == create_vector(queried - first)
    assert count_common(bounds, other) == len(first & second)
    assert count_members(bounds) == len(first)
    assert covers_prefix(bounds, query[1]) == first.issuperset(range(query[1]))
    assert (bounds, other) == (create_vector(first), create_vector(second))
