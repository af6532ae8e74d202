"""The part of a header that only an expiry report has."""

import msgspec


class ReportSubject(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The submissions that an expiry report is about; the first was created at `created`."""

    stream: int
    first: int
    count: int
    source: int
    source_service: int
    created: int
    fragment: tuple[int, ...] = ()  # offset and length, if the expired bundles were fragments
    flags: int = 0
