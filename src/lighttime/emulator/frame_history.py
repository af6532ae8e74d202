"""What a paced node stores about its frames, so that a restart of either end loses none.

The sender stores the descriptor of each frame until the receiver has durably processed it. The
receiver stores a cursor for each link. Both are journal values that request no commit, and so
follow the store to its mirrors (journal/frames-in-flight.md).
"""

import struct
from collections.abc import Callable
from typing import Final

from librt.strings import BytesWriter
from xxhash import xxh3_64_intdigest

from lighttime.emulator.frame import Frame
from lighttime.emulator.payloads import Payloads
from lighttime.emulator.sync.frame_codec import FRAME_FORMAT, FrameReader, write_frame
from lighttime.protocol.custody.journal import Journal
from lighttime.protocol.custody.transfer_records import delete_all_transfers
from lighttime.protocol.ltp.messages import CHECKPOINT_END_OF_BLOCK
from lighttime.protocol.range_vectors import NO_RANGES, covers_prefix, unite_ranges
from lighttime.store.errors import StoreError

# The `time` and `end` of the last frame of a link that its receiver has processed.
Cursor = tuple[int, ...]
Cursors = dict[int, Cursor]  # by link
FrameKey = tuple[int, int, int, int]  # the link, `time`, `end` and session
# The 64-bit words of a sent frame: the fields below, the position and size of each of its ranges
# in the payload file, and its descriptor.
SentFrame = tuple[int, ...]
_FORMAT: Final = 0
_PEER: Final = 1
_LINK: Final = 2
_TIME: Final = 3
_END: Final = 4
_SESSION: Final = 5  # -1 if the frame has no block data
_CHECKSUM: Final = 6  # of its payload bytes
_RANGE_COUNT: Final = 7
_RANGES: Final = 8

# Of all stored frames; about 70,000 of them. Later frames are sent, but not stored.
MAX_WORD_COUNT: Final = 2_000_000
_SENT_PREFIX: Final = "sent/"
_CURSOR_PREFIX: Final = "cursor/"
_WORD_SIZE: Final = 8
_WRITER: Final = BytesWriter()  # only a node's main thread emits frames


def _compute_checksum(data: bytes | memoryview) -> int:
    return xxh3_64_intdigest(data) >> 1


def _get_session(frame: Frame) -> int:
    return frame.batch.session if len(frame.batch.ranges) else -1


def _get_frame_key(frame: Frame) -> FrameKey:
    return frame.link, frame.time, frame.end, _get_session(frame)


def _get_sort_key(sent: SentFrame) -> tuple[int, int]:
    return sent[_TIME], sent[_END]


def _is_processed(sent: SentFrame, cursors: Cursors) -> bool:
    cursor = cursors.get(sent[_LINK])
    return cursor is not None and _get_sort_key(sent) <= (cursor[0], cursor[1])


def _decode_frame(sent: SentFrame) -> Frame:
    words = sent[_RANGES + 2 * sent[_RANGE_COUNT] :]
    return FrameReader(struct.pack(f"<{len(words)}q", *words), 0).read_frame()


def _is_block_complete(frames: list[SentFrame]) -> bool:
    """Return whether `frames`, which are of one session, make the receiver deliver its block."""
    received, red_length = NO_RANGES, -1
    for sent in frames:
        batch = _decode_frame(sent).batch
        received, tail = unite_ranges(received, batch.ranges), batch.tail
        if tail is not None and tail.block is not None and tail.type >= CHECKPOINT_END_OF_BLOCK:
            red_length = tail.block.red_length
    return red_length == 0 or (red_length > 0 and covers_prefix(received, red_length))


class FrameHistory:
    """It ignores the frames up to plan time `start_time`, which a rollback recomputes."""

    def __init__(self, journal: Journal, payloads: Payloads, start_time: int) -> None:
        self.start_time = start_time
        self.word_count = 0
        self.max_word_count = MAX_WORD_COUNT
        # The frames in the node's inbox, and whether each came from its sender's history.
        self.queued_frames: dict[FrameKey, bool] = {}
        self._journal = journal
        self._payloads = payloads
        self._sent: dict[int, dict[str, SentFrame]] = {}  # by peer, then by journal name
        self._next_number = 0
        self._cursors: Cursors = {}
        for name, words in list(journal.values.items()):
            if name.startswith(_CURSOR_PREFIX):
                self._cursors[int(name[len(_CURSOR_PREFIX) :])] = words
            elif name.startswith(_SENT_PREFIX) and words[_FORMAT] != FRAME_FORMAT:
                journal.set_committed_value(name, ())
            elif name.startswith(_SENT_PREFIX):
                self._add_frame(name, words)
                self._next_number = max(self._next_number, int(name[len(_SENT_PREFIX) :]) + 1)

    def is_full(self) -> bool:
        return self.word_count >= self.max_word_count

    def record_emission(self, peer: int, frame: Frame, data: memoryview | None) -> None:
        """`data` is the result of `Payloads.load_frame`."""
        if frame.time <= self.start_time or self.is_full():
            return
        session = _get_session(frame)
        words = [FRAME_FORMAT, peer, frame.link, frame.time, frame.end, session, 0, 0]
        if data is not None and frame.pieces is not None:
            words[_CHECKSUM] = _compute_checksum(data)
            for position, size in self._payloads.locate_outbound(session, frame.pieces.ranges):
                words[_RANGE_COUNT] += 1
                words += (position, size)
        writer = _WRITER
        writer.truncate(0)
        write_frame(writer, frame)
        writer.write(bytes(-len(writer) % _WORD_SIZE))
        words += struct.unpack(f"<{len(writer) // _WORD_SIZE}q", writer.getvalue())
        name, sent = f"{_SENT_PREFIX}{self._next_number}", tuple(words)
        self._next_number += 1
        self._journal.set_committed_value(name, sent)
        self._add_frame(name, sent)

    def add_queued_frame(self, frame: Frame, is_repeated: bool) -> bool:
        """Return False if the inbox has `frame`. A repeat may overtake its original."""
        if frame.time > self.start_time:
            key = _get_frame_key(frame)
            if key in self.queued_frames and (is_repeated or self.queued_frames[key]):
                return False
            self.queued_frames[key] = is_repeated
        return True

    def record_reception(self, frame: Frame) -> None:
        if frame.time <= self.start_time:
            return
        self.queued_frames.pop(_get_frame_key(frame), None)
        if not self.is_processed(frame):
            cursor = self._cursors[frame.link] = (frame.time, frame.end)
            self._journal.set_lazy_value(f"{_CURSOR_PREFIX}{frame.link}", cursor)

    def is_processed(self, frame: Frame) -> bool:
        cursor = self._cursors.get(frame.link)
        return cursor is not None and (frame.time, frame.end) <= (cursor[0], cursor[1])

    def get_cursors(self, links: list[int]) -> Cursors:
        return {link: self._cursors[link] for link in links if link in self._cursors}

    def list_queued_keys(self, links: list[int]) -> list[FrameKey]:
        return [key for key in self.queued_frames if key[0] in links]

    def list_peers(self) -> list[int]:
        """Return the receivers of the stored frames."""
        return [peer for peer, frames in self._sent.items() if frames]

    def take_written_cursors(self) -> Cursors:
        """Return the cursors that store commits have advanced since the last call."""
        written, self._journal.written_lazy_values = self._journal.written_lazy_values, {}
        names = [name for name in written if name.startswith(_CURSOR_PREFIX)]
        return {int(name[len(_CURSOR_PREFIX) :]): written[name] for name in names}

    def discard_processed(
        self, peer: int, cursors: Cursors, is_open: Callable[[int], bool]
    ) -> None:
        """Delete the frames that `list_repeats` cannot return for `cursors` or later ones."""
        frames = self._sent.get(peer)
        if frames is not None:
            sessions = self._find_active_sessions(peer, cursors, is_open)
            for name, sent in list(frames.items()):
                if _is_processed(sent, cursors) and sent[_SESSION] not in sessions:
                    self._remove_frame(frames, name)

    def discard_frames(self) -> None:
        """Also delete the stored transfers, which a restart must not continue without frames."""
        delete_all_transfers(self._journal)
        for frames in self._sent.values():
            for name in list(frames):
                self._remove_frame(frames, name)

    def list_repeats(
        self, peer: int, cursors: Cursors, is_open: Callable[[int], bool]
    ) -> list[SentFrame]:
        """Return the frames that `peer` needs after a restart at `cursors`, in order of arrival.

        These are the unprocessed frames, and the processed ones of the incomplete blocks that can
        still continue. `is_open` returns whether an export session is open.
        """
        sessions = self._find_active_sessions(peer, cursors, is_open)
        repeats: list[SentFrame] = []
        processed: dict[int, list[SentFrame]] = {}  # by session
        for sent in self._sent.get(peer, {}).values():
            if not _is_processed(sent, cursors):
                repeats.append(sent)
            elif sent[_SESSION] in sessions:
                processed.setdefault(sent[_SESSION], []).append(sent)
        for frames in processed.values():
            if not _is_block_complete(frames):
                repeats += frames
        return sorted(repeats, key=_get_sort_key)

    def list_missing_frames(
        self, peer: int, cursors: Cursors, queued_keys: list[FrameKey]
    ) -> list[SentFrame]:
        """Return the frames that `peer` has neither processed nor queued, in order of arrival."""
        keys = set(queued_keys)
        frames = [
            sent
            for sent in self._sent.get(peer, {}).values()
            if not _is_processed(sent, cursors)
            and (sent[_LINK], sent[_TIME], sent[_END], sent[_SESSION]) not in keys
        ]
        return sorted(frames, key=_get_sort_key)

    def load_frame(self, sent: SentFrame) -> tuple[Frame, memoryview | None] | None:
        """Return a frame and its payload bytes, or None if the store no longer has those."""
        if not sent[_RANGE_COUNT]:
            return _decode_frame(sent), None
        store, bounds = self._payloads.store, range(_RANGES, _RANGES + 2 * sent[_RANGE_COUNT], 2)
        try:
            data = b"".join([store.copy_payload(sent[bound], sent[bound + 1]) for bound in bounds])
        except StoreError:
            return None
        if _compute_checksum(data) != sent[_CHECKSUM]:
            return None
        return _decode_frame(sent), memoryview(data)

    def _find_active_sessions(
        self, peer: int, cursors: Cursors, is_open: Callable[[int], bool]
    ) -> set[int]:
        sessions: set[int] = set()
        for sent in self._sent.get(peer, {}).values():
            session = sent[_SESSION]
            if session >= 0 and (not _is_processed(sent, cursors) or is_open(session)):
                sessions.add(session)
        return sessions

    def _add_frame(self, name: str, sent: SentFrame) -> None:
        self._sent.setdefault(sent[_PEER], {})[name] = sent
        self.word_count += len(sent)

    def _remove_frame(self, frames: dict[str, SentFrame], name: str) -> None:
        self.word_count -= len(frames.pop(name))
        self._journal.set_committed_value(name, ())
