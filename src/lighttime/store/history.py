"""Compares the replicas of one node, without I/O. docs/storage.md has the rules."""

from collections.abc import Iterable

import msgspec

from lighttime.store.errors import DivergedError, RolledBackStoreError
from lighttime.store.identity import NO_EPOCH
from lighttime.store.interface import NO_FRAME, FrameId
from lighttime.store.log_format import Incarnation


class History(msgspec.Struct, frozen=True, array_like=True):
    """Which incarnations wrote the frames of a replica. The default is an empty replica."""

    incarnations: list[Incarnation] = []  # none wrote the frames of releases up to 0.3.0
    term: int = 0  # of the last frame
    sequence: int = 0  # of the last frame
    confirmed_sequence: int = 0  # clients and neighbors may rely on the frames up to this one

    def get_epoch(self, default: int = NO_EPOCH) -> int:
        """Return the epoch of the last frame, or `default` if it records none."""
        return self.incarnations[-1].epoch if self.incarnations else default

    def is_newer_than(self, other: "History") -> bool:
        version = self.get_epoch(), self.term, self.sequence
        return version > (other.get_epoch(), other.term, other.sequence)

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
        """Return the last frame, or `NO_FRAME` if a later epoch may still discard all frames."""
        return self.identify_frame(self.sequence) if self.confirmed_sequence else NO_FRAME

    def _find_writer(self, sequence: int) -> Incarnation | None:
        writers = (item for item in reversed(self.incarnations) if item.first_sequence <= sequence)
        return next(writers, None)


def check_replacement(old: History, new: History, old_name: str, new_name: str) -> None:
    """Raise DivergedError unless `new` has all confirmed frames of `old`."""
    if not new.has_frame_of(old, old.confirmed_sequence):
        raise DivergedError(
            f"{old_name} and {new_name} have diverged: the latter, of epoch {new.get_epoch()}, "
            f"lacks the confirmed log frame {old.confirmed_sequence} of the former, of epoch "
            f"{old.get_epoch()}. Both are unchanged; resume without the host whose history is "
            "not to continue"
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


class ReplicaSelection:
    """Chooses, among a local replica and its mirrors, the one from which a node continues.

    A replica is *current* if it reaches `required_sequence` and was complete in `required_epoch`
    or later. Each `identity_epoch` counts only for frames that record no epoch themselves.
    """

    def __init__(
        self,
        name: str,
        history: History,
        identity_epoch: int,
        required_epoch: int,
        required_sequence: int,
    ) -> None:
        self.name = name
        self.history = history
        self.required_epoch = required_epoch
        self.required_sequence = required_sequence
        self.is_current = self._check_currency(history, identity_epoch)

    def is_superseded_by(self, name: str, history: History, identity_epoch: int) -> bool:
        """Return whether the mirror with `history` must replace the local replica.

        Raise DivergedError if the newer of the two lacks confirmed frames of the other.
        """
        if self._check_currency(history, identity_epoch) and (
            not self.is_current or history.is_newer_than(self.history)
        ):
            check_replacement(self.history, history, self.name, name)
            return True
        if self.is_current:
            check_replacement(history, self.history, name, self.name)
        return False

    def record_replacement(self, history: History) -> None:
        """Record that the local replica is now a copy of the mirror that superseded it."""
        self.history = history
        self.is_current = True

    def can_continue(self) -> bool:
        """Return whether the local replica is current, or may be created empty."""
        return self.is_current or (self.required_epoch, self.required_sequence) == (NO_EPOCH, 0)

    def _check_currency(self, history: History, identity_epoch: int) -> bool:
        return (
            history.sequence >= max(1, self.required_sequence)
            and history.get_epoch(identity_epoch) >= self.required_epoch
        )
