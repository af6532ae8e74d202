"""Decides which incarnation of a node may use its mirror, without I/O."""

from typing import NamedTuple

from lighttime.store.errors import FencedError
from lighttime.store.history import History


class Owner(NamedTuple):
    epoch: int = 0
    term: int = 0
    nonce: int = 0  # tells two incarnations with one term apart


def check_epoch(request_epoch: int, epoch: int) -> None:
    """Raise FencedError if `epoch` supersedes `request_epoch`."""
    if request_epoch < epoch:
        raise FencedError(f"its epoch is {request_epoch}, but the run resumed in epoch {epoch}")


def find_blocking_term(
    candidate: Owner, owner: Owner, history: History, min_epoch: int
) -> int | None:
    """Return None if `candidate` may own a mirror with `history`, or else the term to exceed.

    Raise FencedError if the epoch of `candidate` is superseded.
    """
    check_epoch(candidate.epoch, max(owner.epoch, history.get_epoch(), min_epoch))
    # The `owner` file may be older than the log, or lost.
    is_last_writer = any(candidate == item[:3] for item in history.incarnations[-1:])
    if (candidate == owner or candidate[:2] > owner[:2]) and (
        candidate[:2] > history.get_version()[:2] or is_last_writer
    ):
        return None
    return max(owner.term, history.term)
