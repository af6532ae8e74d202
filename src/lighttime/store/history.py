"""Compares the replicas of one node, without I/O. docs/internals/storage.md has the rules."""

from collections.abc import Iterable

import msgspec

from lighttime.store.errors import DivergedError, RolledBackStoreError
from lighttime.store.identity import NO_EPOCH
from lighttime.store.interface import NO_FRAME, FrameId
from lighttime.store.log_format import Incarnation, Member


class History(msgspec.Struct, frozen=True, array_like=True):
    """Which incarnations wrote the frames of a replica. The default is an empty replica."""

    incarnations: list[Incarnation] = []  # none wrote the frames of releases up to 0.3.0
    term: int = 0  # of the last frame
    sequence: int = 0  # of the last frame
    confirmed_sequence: int = 0  # clients and neighbors may rely on the frames up to this one
    members: list[Member] = []  # as in `Frame`; empty without mirrors, and up to release 0.4.0

    def get_epoch(self, default: int = NO_EPOCH) -> int:
        """Return the epoch of the last frame, or `default` if it records none."""
        return self.incarnations[-1].epoch if self.incarnations else default

    def get_version(self) -> tuple[int, int, int]:
        """Return the key by which the newest replica sorts last."""
        return self.get_epoch(), self.term, self.sequence

    def get_mirrors(self) -> list[Member]:
        return self.members[1:]

    def has_frame_of(self, other: "History", sequence: int) -> bool:
        """Return whether this history has the same frame `sequence` as `other`."""
        is_same_writer = self._find_writer(sequence) == other._find_writer(sequence)
        return is_same_writer and sequence <= self.sequence

    def identify_frame(self, sequence: int) -> FrameId:
        writer = self._find_writer(sequence)
        return FrameId(sequence, 0 if writer is None else writer.nonce)

    def has_frame(self, frame: FrameId) -> bool:
        is_same_writer = not frame.nonce or frame == self.identify_frame(frame.sequence)
        return is_same_writer and frame.sequence <= self.sequence

    def get_servable_frame(self) -> FrameId:
        """Return the last frame that the next epoch cannot discard, once it is durable.

        An epoch whose clock has not started may be skipped, with all its frames.
        """
        if not self.confirmed_sequence:
            return NO_FRAME
        epoch = self.get_epoch()
        first = next((item.first_sequence for item in self.incarnations if item.epoch == epoch), 0)
        has_started = self.confirmed_sequence >= first
        return self.identify_frame(self.sequence if has_started else self.confirmed_sequence)

    def _find_writer(self, sequence: int) -> Incarnation | None:
        writers = (item for item in reversed(self.incarnations) if item.first_sequence <= sequence)
        return next(writers, None)


def check_replacement(old: History, new: History, old_name: str, new_name: str) -> None:
    """Raise DivergedError unless `new` has all confirmed frames of `old`."""
    if not new.has_frame_of(old, old.confirmed_sequence):
        raise DivergedError(
            f"{old_name} and {new_name} have diverged: the latter, of epoch {new.get_epoch()}, "
            f"lacks the confirmed log frame {old.confirmed_sequence} of the former, of epoch "
            f"{old.get_epoch()}. Both are unchanged; use `resume --force` without the host whose "
            "history is not to continue"
        )


def find_missing_frame(history: History, frames: Iterable[FrameId]) -> FrameId | None:
    """Return the latest of `frames` that `history` lacks."""
    return max((frame for frame in frames if not history.has_frame(frame)), default=None)


def check_witnessed_frame(
    history: History, frame: FrameId, store_name: str, witness_name: str
) -> None:
    """Raise RolledBackStoreError unless `history` has `frame`, which was confirmed."""
    if not history.has_frame(frame):
        state = f"ends at frame {history.sequence}"
        if frame.sequence <= history.sequence:
            state = "has another frame with that number"
        raise RolledBackStoreError(
            f"{store_name} is {'out of date' if history.sequence else 'empty'}: {witness_name} "
            f"has witnessed its confirmed log frame {frame.sequence}, but its log {state}, so "
            "custody records and ledger rows are missing"
        )


def advance_witness(
    stored: FrameId, history: History, store_name: str, witness_name: str
) -> FrameId:
    """Return what a witness that has `stored` records for a store that has synced `history`.

    Of two incarnations that continue from one frame, only the first to get here can confirm any.
    """
    check_witnessed_frame(history, stored, store_name, witness_name)
    return max(stored, history.get_servable_frame())
