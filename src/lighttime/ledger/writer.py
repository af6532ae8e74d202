"""In-memory buffer of a node's event records."""

from librt.strings import BytesWriter, write_i64_le
from mypy_extensions import i64

from lighttime.ledger.schema import (
    ACCEPT,
    ALL_KINDS,
    CANCEL,
    COMMIT,
    CORRUPT,
    CRASH,
    DELIVER,
    END,
    EXPIRE,
    FAILURE,
    FEEDBACK,
    RECEIVE,
    REFUSE,
    REFUSED_STORAGE,
    REGENERATE,
    REPAIR,
    REPORT,
    RESERVE,
    RESTART,
    ROUTE,
    ROW_BYTES,
    SIGNAL,
    TIMEOUT,
    TRANSMIT,
)
from lighttime.plan.buffers import reset_buffer, split_buffer


class LedgerWriter:
    """Collects records until the driver commits them with the store's records.

    The `record_*` methods take the fields that `schema` describes. Those about stored bundles are
    methods of `protocol.custody.holdings.Holding`.
    """

    def __init__(self) -> None:
        self.row_count = 0
        self.miss_count = 0  # records of a refusal for storage, or of an unforwarded copy's expiry
        self.kind_mask: i64 = ALL_KINDS  # bit `kind` is set for the records that are kept
        self._buffer = BytesWriter()  # compiled code writes to it without boxing integers

    def keeps_kind(self, kind: i64) -> bool:
        return self.kind_mask >> kind & 1 != 0

    def append(
        self,
        time: int,
        kind: int,
        f0: int = 0,
        f1: int = 0,
        f2: int = 0,
        f3: int = 0,
        f4: int = 0,
        f5: int = 0,
        f6: int = 0,
        f7: int = 0,
        f8: int = 0,
        f9: int = 0,
    ) -> None:
        """Append a record; `f0` to `f9` are the fields in `schema.FIELDS[kind]`."""
        if (kind == EXPIRE and f9) or (kind == REFUSE and f8 == REFUSED_STORAGE):
            self.miss_count += 1
        if not self.keeps_kind(kind):
            return
        buffer = self._buffer
        write_i64_le(buffer, time)
        write_i64_le(buffer, kind)
        write_i64_le(buffer, f0)
        write_i64_le(buffer, f1)
        write_i64_le(buffer, f2)
        write_i64_le(buffer, f3)
        write_i64_le(buffer, f4)
        write_i64_le(buffer, f5)
        write_i64_le(buffer, f6)
        write_i64_le(buffer, f7)
        write_i64_le(buffer, f8)
        write_i64_le(buffer, f9)
        self.row_count += 1

    def append_rows(self, packed_rows: bytes) -> None:
        self._buffer.write(packed_rows)
        self.row_count += len(packed_rows) // ROW_BYTES

    def peek_rows(self) -> bytes:
        return self._buffer.getvalue()

    def take_rows(self, row_count: int) -> bytes:
        """Remove and return the oldest `row_count` records."""
        later_rows = split_buffer(self._buffer, row_count * ROW_BYTES)
        rows = self._buffer.getvalue()
        self._buffer = reset_buffer(self._buffer, later_rows)
        self.row_count -= row_count
        return rows

    def record_acceptance(
        self,
        time: int,
        stream: int,
        first: int,
        count: int,
        size: int,
        destination: int,
        priority: int,
        created: int,
        interval: int,
        lifetime: int,
        report_to: int,
    ) -> None:
        self.append(
            time,
            ACCEPT,
            stream,
            first,
            count,
            size,
            destination,
            priority,
            created,
            interval,
            lifetime,
            report_to,
        )

    def record_refusal(
        self,
        time: int,
        stream: int,
        first: int,
        count: int,
        size: int,
        destination: int,
        priority: int,
        created: int,
        interval: int,
        reason: int,
    ) -> None:
        self.append(
            time,
            REFUSE,
            stream,
            first,
            count,
            size,
            destination,
            priority,
            created,
            interval,
            reason,
        )

    def record_commit(self, time: int) -> None:
        self.append(time, COMMIT)

    def record_signal(
        self, time: int, peer: int, custody_id: int, count: int, accepted: bool
    ) -> None:
        self.append(time, SIGNAL, peer, custody_id, count, int(accepted))

    def record_delivery(
        self, time: int, stream: int, first: int, count: int, size: int, missing_size: int
    ) -> None:
        self.append(time, DELIVER, stream, first, count, size, missing_size)

    def record_report(
        self,
        time: int,
        stream: int,
        first: int,
        count: int,
        reporter: int,
        report_stream: int,
        report_sequence: int,
    ) -> None:
        self.append(time, REPORT, stream, first, count, reporter, report_stream, report_sequence)

    def record_corruption(self, time: int, stream: int, first: int, count: int) -> None:
        self.append(time, CORRUPT, stream, first, count)

    def record_reservation(self, time: int, peer: int, session: int, size: int) -> None:
        self.append(time, RESERVE, peer, session, size)

    def record_transmission(
        self,
        time: int,
        link: int,
        start: int,
        end: int,
        last_start: int,
        size: int,
        data_size: int,
        segment_count: int,
        priority: int,
        use: int,
        session: int,
    ) -> None:
        self.append(
            time,
            TRANSMIT,
            link,
            start,
            end,
            last_start,
            size,
            data_size,
            segment_count,
            priority,
            use,
            session,
        )

    def record_reception(
        self,
        time: int,
        link: int,
        start: int,
        first_start: int,
        end: int,
        arrival: int,
        size: int,
        redundant_size: int,
        wall_delay: int,
    ) -> None:
        self.append(
            time, RECEIVE, link, start, first_start, end, arrival, size, redundant_size, wall_delay
        )

    def record_feedback(
        self,
        time: int,
        peer: int,
        session: int,
        round_trip: int,
        expected: int,
        scope_size: int,
        missing_size: int,
    ) -> None:
        self.append(time, FEEDBACK, peer, session, round_trip, expected, scope_size, missing_size)

    def record_timeout(self, time: int, peer: int, session: int, timer: int, resent: bool) -> None:
        self.append(time, TIMEOUT, peer, session, timer, int(resent))

    def record_cancellation(
        self, time: int, peer: int, session: int, is_sender: bool, reason: int
    ) -> None:
        self.append(time, CANCEL, peer, session, int(is_sender), reason)

    def record_crash(self, time: int) -> None:
        self.append(time, CRASH)

    def record_restart(self, time: int, incarnation: int, scripted: bool) -> None:
        self.append(time, RESTART, incarnation, int(scripted))

    def record_end(self, time: int, peak_storage: int) -> None:
        self.append(time, END, peak_storage)

    def record_route(self, time: int, peer: int, arrival: int, reason: int) -> None:
        self.append(time, ROUTE, peer, arrival, reason)

    def record_repair(self, time: int, size: int) -> None:
        self.append(time, REPAIR, size)

    def record_regeneration(self, time: int, size: int, peer: int, cause: int) -> None:
        self.append(time, REGENERATE, size, peer, cause)

    def record_failure(self, time: int, peer: int, cause: int) -> None:
        self.append(time, FAILURE, peer, cause)
