import random

import pytest
from xxhash import xxh3_64_intdigest

from lighttime.store.pieces import REMOVED, PieceTable, find_damaged_pieces


def test_piece_table_matches_a_list():
    generator = random.Random(0)
    table, expected = PieceTable(page_length=2), []
    for step in range(5000):
        position, size = generator.randrange(300), generator.choice([1, 1, 2, 3, 5, 5, 40])
        overlapping = [piece for piece in expected if -piece[1] < piece[0] - position < size]
        assert table.find_overlapping(position, size) == overlapping
        change = (position, size, generator.choice([REMOVED, step, step]))
        table.apply_change(change)
        expected = sorted({*expected, change} - {*overlapping, (position, size, REMOVED)})
        assert table.get_pieces() == expected
        if step % 500 == 0:
            table = PieceTable(expected, page_length=2)


@pytest.mark.parametrize("position", [0, 10, 50, 90_000])
def test_corruption_of_any_piece_is_detected(tmp_path, position):
    data = bytearray(random.Random(0).randbytes(100_000))
    starts = [0, 10, 50, 90_000]
    stored = [(start, 10, xxh3_64_intdigest(data[start : start + 10])) for start in starts]
    data[30] ^= 1  # between two pieces
    path = tmp_path / "payload"
    path.write_bytes(data)
    with path.open("rb") as file:
        assert not find_damaged_pieces(file.fileno(), stored)
        data[position + 9] ^= 1
        path.write_bytes(data)
        assert find_damaged_pieces(file.fileno(), stored) == [stored[starts.index(position)]]
