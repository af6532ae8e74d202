import random
from itertools import pairwise

from lighttime.store.extents import ExtentAllocator, FreeRanges


class CountingBacking:
    size = 0

    def reserve_range(self, position, size):
        self.size += size
        return True

    def release_range(self, position, size):
        self.size -= size


def test_extents_are_disjoint_and_storage_follows_live_data():
    generator = random.Random(1)
    backing = CountingBacking()
    allocator = ExtentAllocator(backing)
    allocator.finish_recovery()
    extents = []
    peak_size = 0
    for _ in range(5000):
        size = int(2 ** generator.uniform(0, 22))
        extents.append((allocator.allocate_extent(size), size))
        assert all(sum(left) <= right[0] for left, right in pairwise(sorted(extents)))
        peak_size = max(peak_size, allocator.used_size)
        if len(extents) > 300:
            allocator.free_extent(*extents.pop(generator.randrange(300)), ticket=0)
            allocator.reclaim_extents(0)
    assert peak_size <= backing.size < 1.5 * peak_size
    for extent in extents:
        allocator.free_extent(*extent, ticket=1)
    allocator.reclaim_extents(0)
    assert allocator.used_size > 0
    allocator.reclaim_extents(1)
    allocator.trim_backing(0)
    assert backing.size == 0


def test_growth_extends_the_last_free_range():
    backing = CountingBacking()
    allocator = ExtentAllocator(backing)
    allocator.finish_recovery()
    for size in (100 << 20, 200 << 20, 250 << 20):
        allocator.free_extent(allocator.allocate_extent(size), size, ticket=0)
        allocator.reclaim_extents(0)
        assert backing.size == size


def test_free_ranges_yield_the_best_fit():
    generator = random.Random(2)
    ranges = FreeRanges()
    for index in range(500):
        ranges.add_range(100 * index, generator.randint(1, 30))
    for size in generator.choices(range(1, 35), k=1000):
        fits = {start: length for start, length in ranges.list_ranges() if length >= size}
        assert fits.get(ranges.take_range(size)) == min(fits.values(), default=None)
