"""Decides which incarnation of a node may use its mirror, without I/O."""

from typing import NamedTuple

from lighttime.store.errors import FencedError
from lighttime.store.history import History


class Owner(NamedTuple):
    epoch: int = 0
    term: int = 0
    nonce: int = 0  # tells two incarnations with one term apart


def check_epoch(claimed_epoch: int, epoch: int) -> None:
    """Raise FencedError if `epoch` supersedes `claimed_epoch`."""
    if claimed_epoch < epoch:
        raise FencedError(f"its epoch is {claimed_epoch}, but the run resumed in epoch {epoch}")


def find_blocking_term(claim: Owner, owner: Owner, history: History, min_epoch: int) -> int | None:
    """Return None if `claim` may own a mirror with `history`, or else the term to exceed.

    Raise FencedError if the epoch of `claim` is superseded.
    """
    check_epoch(claim.epoch, max(owner.epoch, history.get_epoch(), min_epoch))
    # The `owner` file may be older than the log, or lost.
    is_last_writer = any(claim == item[:3] for item in history.incarnations[-1:])
    if (claim == owner or claim[:2] > owner[:2]) and (
        claim[:2] > history.get_version()[:2] or is_last_writer
    ):
        return None
    return max(owner.term, history.term)
