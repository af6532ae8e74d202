"""The requests that a node sends to a mirror both during its recovery and afterwards."""

from collections.abc import Callable, Iterable, Iterator

from lighttime.emulator.mirror import protocol
from lighttime.emulator.mirror.protocol import receive_message, send_message
from lighttime.emulator.mirror.sessions import check_reply
from lighttime.store.layout import FileRange
from lighttime.store.log_format import Piece
from lighttime.store.pieces import match_piece
from lighttime.transport.blocking import BlockingConnection


class SessionProgress:
    """Calls `report_progress` only for the steps of an attempt that no earlier attempt reached."""

    def __init__(self, report_progress: Callable[[], None]) -> None:
        self.report_progress = report_progress
        self.step_count = 0  # of the current attempt
        self.max_step_count = 0

    def record_step(self) -> None:
        self.step_count += 1
        if self.step_count > self.max_step_count:
            self.max_step_count = self.step_count
            self.report_progress()


def open_mirror(
    connection: BlockingConnection, open_request: protocol.Open, progress: SessionProgress
) -> protocol.Opened | protocol.TermRejected:
    send_message(connection, open_request)
    while isinstance(reply := receive_message(connection), protocol.Verifying):
        progress.record_step()
    if isinstance(reply, protocol.TermRejected):
        return reply
    return check_reply(reply, protocol.Opened)


def track_copy(
    ranges: Iterable[FileRange], report_progress: Callable[[], None]
) -> Iterator[FileRange]:
    for file_range in ranges:
        report_progress()
        yield file_range


def receive_copy(connection: BlockingConnection) -> Iterator[FileRange]:
    check_reply(receive_message(connection), protocol.BeginCopy)
    while isinstance(message := receive_message(connection), FileRange):
        yield message
    check_reply(message, protocol.EndCopy)


def fetch_missing_pieces(
    connection: BlockingConnection,
    node: int,
    missing: dict[int, Piece],
    store_range: Callable[[FileRange], None],
) -> set[int]:
    """Remove each fetched piece from `missing`. Return the mirror's unreadable pages."""
    unreadable_pages: set[int] = set()
    send_message(connection, protocol.FetchPieces(node, list(missing.values())))
    for file_range in receive_copy(connection):
        piece = missing.get(file_range.offset)
        if not file_range.data:
            unreadable_pages.add(file_range.offset)
        elif piece is not None and match_piece(piece, file_range.data):
            store_range(file_range)
            del missing[file_range.offset]
    return unreadable_pages
