"""The checksums of mirrored payload bytes, which cannot be recomputed."""

import errno
import mmap
from bisect import bisect_left, bisect_right, insort
from collections import deque
from collections.abc import Callable, Sequence
from itertools import chain
from typing import Final

from xxhash import xxh3_64_intdigest

from lighttime.store.file_io import read_padded
from lighttime.store.interface import Buffer
from lighttime.store.log_format import Frame, Piece

MAX_PIECE_SIZE: Final = 4 << 20
# In place of a checksum:
UNCHECKED: Final = -1  # the range is being overwritten
REMOVED: Final = -2  # the range was freed; only in a change
_MAX_UNMIRRORED_SIZE: Final = 128 << 20
_MAX_SKIPPED_SIZE: Final = 16 << 10  # pieces this close to each other share a read


def compute_pieces(position: int, data: memoryview) -> list[Piece]:
    pieces: list[Piece] = []
    for offset in range(0, len(data), MAX_PIECE_SIZE):
        part = data[offset : offset + MAX_PIECE_SIZE]
        pieces.append((position + offset, len(part), xxh3_64_intdigest(part)))
    return pieces


def match_piece(piece: Piece, data: Buffer) -> bool:
    return len(data) == piece[1] and piece[2] in (xxh3_64_intdigest(data), UNCHECKED)


def read_piece(fd: int, piece: Piece) -> bytearray:
    """Return the unverified bytes of `piece` from the payload file."""
    data = bytearray(piece[1])
    read_padded(fd, piece[0], memoryview(data))
    return data


def read_pages(fd: int, position: int, target: memoryview) -> set[int]:
    """Fill `target`, with zeros for each unreadable page. Return the offsets of those pages."""
    unreadable_pages: set[int] = set()
    for page in range(position - position % mmap.PAGESIZE, position + len(target), mmap.PAGESIZE):
        part = target[max(0, page - position) : page - position + mmap.PAGESIZE]
        try:
            read_padded(fd, max(page, position), part, raises_errors=True)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            part[:] = bytes(len(part))
            unreadable_pages.add(page)
    return unreadable_pages


def match_range(fd: int, pieces: list[Piece], position: int, data: memoryview) -> bool:
    """Return whether `data`, read at `position`, has the checksums of the overlapping `pieces`.

    Only bytes outside `data` come from `fd`, since a second read may differ from the first.
    """
    for piece in pieces:
        start, size = piece[0] - position, piece[1]
        content = data[max(0, start) : start + size]
        if len(content) < size:
            overlap, content = content, memoryview(read_piece(fd, piece))
            content[max(0, -start) :][: len(overlap)] = overlap
        if not match_piece(piece, content):
            return False
    return True


def _select_damaged(fd: int, pieces: list[Piece]) -> list[Piece]:
    start = pieces[0][0]
    data = memoryview(read_piece(fd, (start, pieces[-1][0] + pieces[-1][1] - start, UNCHECKED)))
    return [
        piece for piece in pieces if not match_piece(piece, data[piece[0] - start :][: piece[1]])
    ]


def ignore_progress() -> None:
    """The default for `report_progress`, which is called for each verified part of a store."""


def find_damaged_pieces(
    fd: int, pieces: Sequence[Piece], report_progress: Callable[[], None] = ignore_progress
) -> list[Piece]:
    """Return those of the ascending `pieces` that the payload file does not match."""
    damaged: list[Piece] = []
    batch: list[Piece] = []
    end = 0
    for piece in pieces:
        position, size, _ = piece
        if batch and (position - end > _MAX_SKIPPED_SIZE or end - batch[0][0] >= MAX_PIECE_SIZE):
            damaged += _select_damaged(fd, batch)
            batch = []
            report_progress()
        batch.append(piece)
        end = position + size
    return damaged + _select_damaged(fd, batch) if batch else damaged


class PieceTable:
    """Disjoint pieces, ordered by position, in pages of at most twice `page_length`.

    Each client submission is a piece, and a `SortedDict` is several times slower per change.
    """

    def __init__(self, pieces: Sequence[Piece] = (), page_length: int = 512) -> None:
        self._page_length = page_length
        indexes = range(0, len(pieces), page_length)
        self._pages = [list(pieces[index : index + page_length]) for index in indexes]
        self._starts = [page[0][0] for page in self._pages]

    def get_pieces(self) -> list[Piece]:
        return list(chain.from_iterable(self._pages))

    def find_overlapping(self, position: int, size: int) -> list[Piece]:
        """Return the pieces that overlap a range, in ascending order."""
        found: list[Piece] = []
        if not self._pages:
            return found
        page_index = bisect_left(self._starts, position + size)
        while page_index:
            page_index -= 1
            page = self._pages[page_index]
            index = len(page) if page[-1][0] < position else bisect_left(page, (position + size,))
            while index:
                index -= 1
                piece = page[index]
                if piece[0] + piece[1] <= position:
                    return found[::-1]
                found.append(piece)
        return found[::-1]

    def apply_frame(self, frame: Frame) -> "PieceTable":
        """Return the table after `frame`, which is a new one if the frame is a snapshot."""
        table = PieceTable(frame.pieces) if frame.is_snapshot else self
        for change in frame.piece_changes:
            table.apply_change(change)
        return table

    def apply_change(self, change: Piece) -> None:
        """Remove the pieces that `change` overlaps, then add it unless it is a removal."""
        position, size, checksum = change
        if self._pages and checksum != REMOVED:
            page = self._pages[-1]
            if page[-1][0] + page[-1][1] <= position and len(page) < 2 * self._page_length:
                page.append(change)
                return
        for piece in self.find_overlapping(position, size):
            self._remove_piece(piece)
        if checksum != REMOVED:
            self._insert_piece(change)

    def _insert_piece(self, piece: Piece) -> None:
        if not self._pages:
            self._pages, self._starts = [[piece]], [piece[0]]
            return
        index = max(0, bisect_right(self._starts, piece[0]) - 1)
        page = self._pages[index]
        insort(page, piece)
        self._starts[index] = page[0][0]
        if len(page) > 2 * self._page_length:
            self._pages.insert(index + 1, page[self._page_length :])
            self._starts.insert(index + 1, page[self._page_length][0])
            del page[self._page_length :]

    def _remove_piece(self, piece: Piece) -> None:
        index = bisect_right(self._starts, piece[0]) - 1
        page = self._pages[index]
        del page[0 if page[0][0] == piece[0] else bisect_left(page, piece)]
        if page:
            self._starts[index] = page[0][0]
        else:
            del self._pages[index], self._starts[index]


class UnmirroredPieces:
    """The bytes of new pieces, which the mirror must get even if the disk damages them first."""

    def __init__(self) -> None:
        self.contents: dict[Piece, bytes] = {}
        self._tickets: deque[tuple[int, Piece]] = deque()
        self._size = 0

    def add_piece(self, piece: Piece, data: memoryview, ticket: int) -> None:
        """Keep `data` until the commit `ticket` is durable, unless that takes too much memory."""
        if self._size < _MAX_UNMIRRORED_SIZE:
            self.contents[piece] = bytes(data)
            self._tickets.append((ticket, piece))
            self._size += piece[1]

    def discard_pieces(self, durable_ticket: int) -> None:
        while self._tickets and self._tickets[0][0] <= durable_ticket:
            piece = self._tickets.popleft()[1]
            self.contents.pop(piece, None)
            self._size -= piece[1]
