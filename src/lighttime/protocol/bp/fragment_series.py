"""Headers whose bundles are consecutive fragments of one submission, not consecutive submissions.

In a *series*, bundle `k` is the fragment at offset `k * header.length`, and `header.offset` holds
the submission's sequence number. The fragments of a series have equal encoded sizes, so ranges,
custody and store records treat them as any other bundles. The first and the last fragment keep
headers of their own, and offsets whose encoding is longer form a second series.
"""

from typing import Final

from lighttime.protocol.bp.header import Header, copy_header, fragment_header

# `Header.offset` of a series: this flag, twice the sequence number, and 1 for the second series.
_SERIES_FLAG: Final = 1 << 56
# CBOR encodes the offsets in this range in 5 bytes, and greater ones in 9.
_MIN_OFFSET: Final = 1 << 16
_LONG_OFFSET: Final = 1 << 32
_MIN_FRAGMENT_COUNT: Final = 4  # with fewer, a series saves no header


def is_series(header: Header) -> bool:
    return header.offset >= _SERIES_FLAG


def get_sequence(header: Header, number: int) -> int:
    """Return the sequence number of the submission that bundle `number` of `header` belongs to."""
    return (header.offset - _SERIES_FLAG) >> 1 if is_series(header) else number


def get_offset(header: Header, number: int) -> int:
    """Return the offset of bundle `number` of `header` in its submission."""
    return number * header.length if is_series(header) else header.offset


def get_bundle_range(header: Header, first: int, count: int) -> tuple[int, int]:
    """Return the first number and the count of the bundles that submissions have in `header`."""
    if not is_series(header):
        return first, count
    last = (header.total_length - 1) // header.length
    first_long = min(last, -(-_LONG_OFFSET // header.length))
    return (first_long, last - first_long) if header.offset & 1 else (1, first_long - 1)


def fragment_into_series(header: Header, sequence: int, fragment_size: int) -> list[Header]:
    """Return headers for the bundles of `fragment_header`, with series where possible."""
    last = (header.total_length - 1) // fragment_size
    if last < _MIN_FRAGMENT_COUNT - 1 or fragment_size < _MIN_OFFSET or header.green_length:
        return fragment_header(header, fragment_size)
    series_offset = _SERIES_FLAG + 2 * sequence
    fragments: list[Header] = []
    for offset in (0, series_offset, series_offset + 1, last * fragment_size):
        fragment = copy_header(header)
        fragment.offset, fragment.length = offset, fragment_size
        if get_bundle_range(fragment, sequence, 1)[1]:
            fragments.append(fragment)
    fragments[-1].length = header.total_length - last * fragment_size
    return fragments
