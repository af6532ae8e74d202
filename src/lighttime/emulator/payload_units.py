"""Addresses the payloads of listed flows by byte, so that consecutive ones form ranges."""

from collections.abc import Sequence
from typing import Final

import numpy as np

from lighttime.plan.model import Flow
from lighttime.protocol.bp.header import Header

# Each 2**n submissions have their own list of locations, which keeps those lists short.
_PAGE_BITS: Final = 12


class ByteAddressing:
    """Treats a listed flow's concatenated payloads as a periodic flow of one-byte bundles."""

    def __init__(self, flows: Sequence[Flow]) -> None:
        self._flows = flows
        self._flow_count = len(flows)
        self._pages: dict[int, tuple[Header, memoryview] | None] = {}

    def convert_bundles(self, header: Header, first: int, count: int) -> tuple[Header, int, int]:
        """Return the one-byte bundles for whole listed submissions, and others unchanged."""
        stream: int = header.stream
        length: int = header.length
        if header.interval or stream >= self._flow_count or not 0 < length == header.total_length:
            return header, first, count
        page = first >> _PAGE_BITS
        key = page * self._flow_count + stream
        if key not in self._pages:
            self._pages[key] = self._build_page(stream, page)
        found = self._pages[key]
        if found is None:
            return header, first, count
        start: int = found[1][first - (page << _PAGE_BITS)]
        return found[0], start, count * length

    def _build_page(self, stream: int, page: int) -> tuple[Header, memoryview] | None:
        submissions = self._flows[stream].submissions
        if submissions is None:
            return None
        sizes = submissions.sizes[page << _PAGE_BITS : page + 1 << _PAGE_BITS]
        # The offset identifies the page, and differs from that of every fragment.
        header = Header(stream, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 1, offset=-1 - page, length=1)
        return header, np.append(0, sizes.cumsum()).data
