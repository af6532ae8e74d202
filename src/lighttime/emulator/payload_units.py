"""Addresses the payloads of listed flows by byte, so that consecutive ones form ranges."""

from collections.abc import Sequence
from typing import Final

import numpy as np

from lighttime.emulator.int_column import IntColumn
from lighttime.plan.model import Flow, SubmissionList
from lighttime.protocol.bp.header import Header, measure_payloads

# Each 2**n submissions have their own list of locations, which keeps those lists short. No
# `BundleTable` crosses a multiple of that.
_PAGE_BITS: Final = 12


class _Page:
    def __init__(self, stream: int, number: int, submissions: SubmissionList) -> None:
        self.number = number
        # The offset identifies the page, and differs from that of every fragment.
        self.header = Header(stream, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 1, offset=-1 - number, length=1)
        sizes = submissions.sizes[number << _PAGE_BITS : number + 1 << _PAGE_BITS]
        self.starts = IntColumn(np.append(0, sizes.cumsum()))


class ByteAddressing:
    """Treats a listed flow's concatenated payloads as a periodic flow of one-byte bundles."""

    def __init__(self, flows: Sequence[Flow]) -> None:
        self._flows = flows
        self._flow_count = len(flows)
        self._pages: dict[int, _Page | None] = {}
        self._last_page: _Page | None = None

    def load_flows(self, flows: Sequence[Flow]) -> None:
        """Follow `flows`, which have the same submissions so far."""
        self._flows, self._flow_count = flows, len(flows)
        self._pages, self._last_page = {}, None

    def convert_bundles(self, header: Header, first: int, count: int) -> tuple[Header, int, int]:
        """Return the one-byte bundles for whole listed submissions, and others unchanged."""
        stream: int = header.stream
        length: int = header.length
        if header.interval or stream >= self._flow_count or not 0 < length == header.total_length:
            return header, first, count
        number = first >> _PAGE_BITS
        page = self._last_page
        if page is None or page.number != number or page.header.stream != stream:
            page = self._last_page = self._get_page(stream, number)
        if page is None:
            return header, first, count
        start = page.starts.get_value(first - (number << _PAGE_BITS))
        return page.header, start, measure_payloads(header, first, count)

    def _get_page(self, stream: int, number: int) -> _Page | None:
        key = number * self._flow_count + stream
        if key not in self._pages:
            submissions = self._flows[stream].submissions
            self._pages[key] = None if submissions is None else _Page(stream, number, submissions)
        return self._pages[key]
