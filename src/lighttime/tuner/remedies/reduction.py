"""Reduces a remedy by delta debugging, until none of its parts can be dropped."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import groupby
from typing import Final, NamedTuple, TypeVar

from msgspec import structs

from lighttime.analysis.formatting import join_names
from lighttime.plan.units import describe_duration
from lighttime.replay.runner import OutOfTimeError
from lighttime.scenario.changes import Change
from lighttime.tuner.search.combinations import Combination

EXTENSION_GROUP: Final = "extended-passes"
ADDITION_GROUP: Final = "added-passes"
DEFERRAL_GROUP: Final = "deferred-products"
_VERBS: Final = {EXTENSION_GROUP: "extend", ADDITION_GROUP: "add", DEFERRAL_GROUP: "defer"}

# Returns whether the second combination can replace the first. The iterable has the candidates
# that follow if it cannot, for idle workers.
Criterion = Callable[[Combination, Combination, Iterable[Combination]], bool]
_Part = tuple[int, Change]  # the index of a change in the remedy, and one of its parts
_T = TypeVar("_T")


class Reduction(NamedTuple):
    changes: Combination
    is_minimal: bool  # False if the budget ended first


def _compute_pass_duration(part: Change) -> int:
    durations = [row.end - row.start for row in part.added_contacts]
    for link in {row[:3] for row in part.new_contacts}:
        durations.append(sum(row.end - row.start for row in part.new_contacts if row[:3] == link))
    return max(durations)


def join_parts(group: str, parts: Sequence[Change]) -> Change:
    """Return one change that makes all `parts`: passes or deferrals of the kind `group`."""
    subject = join_names(part.description for part in parts)
    if group != DEFERRAL_GROUP and len(parts) > 1:
        duration = sum(map(_compute_pass_duration, parts))
        subject = f"{len(parts):,} passes, {describe_duration(duration)} in all: {subject}"
    elif group != DEFERRAL_GROUP:
        subject = f"the pass {subject}"
    return Change(
        f"{_VERBS[group]} {subject}",
        group=group,
        added_contacts=tuple(item for part in parts for item in part.added_contacts),
        kept_counts=tuple(item for part in parts for item in part.kept_counts),
        deferred_rows=tuple(item for part in parts for item in part.deferred_rows),
        details=tuple(item for part in parts for item in part.details),
        time=parts[0].time if parts else None,
        new_contacts=tuple(item for part in parts for item in part.new_contacts),
        is_request=True,
        parts=tuple(parts),
    )


def list_parts(changes: Combination) -> list[_Part]:
    """Return each pass, deferral and assignment of `changes`."""
    return [
        (index, part)
        for index, change in enumerate(changes)
        for part in change.parts or [Change("", (item,)) for item in change.assignments] or [change]
    ]


def select_parts(changes: Combination, parts: Sequence[_Part]) -> Combination:
    """Return `changes` with only `parts`, a subsequence of `list_parts(changes)`."""
    selected = []
    for index, items in groupby(parts, lambda item: item[0]):
        change, members = changes[index], [part for _, part in items]
        assignments = tuple(item for part in members for item in part.assignments)
        selected.append(
            join_parts(change.group, members)
            if change.parts
            else structs.replace(change, assignments=assignments)
        )
    return tuple(selected)


def reduce_parts(
    parts: list[_T], is_sufficient: Callable[[list[_T], Iterator[list[_T]]], bool]
) -> tuple[list[_T], bool]:
    """Drop halves, then quarters and so on, the last of `parts` first, but never all.

    `is_sufficient` gets a subsequence, and those that follow if it is not sufficient. Replays are
    not monotonic, so single parts are tried again after any of them is dropped. Returns the kept
    parts, and False if the budget ended first.
    """

    def list_candidates(end: int, size: int) -> Iterator[list[_T]]:
        for stop in range(end, 0, -size):
            if rest := parts[: max(0, stop - size)] + parts[stop:]:
                yield rest

    size, is_minimal = len(parts), len(parts) < 2
    try:
        while not is_minimal:
            size, count = (min(size, len(parts)) + 1) // 2, len(parts)
            for end in range(count, 0, -size):
                candidates = list_candidates(end, size)
                candidate = next(candidates, None)
                if candidate and is_sufficient(candidate, candidates):
                    parts = candidate
            is_minimal = len(parts) == 1 or (size == 1 and len(parts) == count)
    except OutOfTimeError:
        pass
    return parts, is_minimal


def reduce_remedy(changes: Combination, can_replace: Criterion) -> Reduction:
    """Apply `reduce_parts` to the passes, deferrals and assignments of `changes`."""
    reduced = changes

    def is_sufficient(parts: list[_Part], others: Iterator[list[_Part]]) -> bool:
        nonlocal reduced
        candidate = select_parts(changes, parts)
        if can_replace(reduced, candidate, (select_parts(changes, item) for item in others)):
            reduced = candidate
        return reduced is candidate

    is_minimal = reduce_parts(list_parts(changes), is_sufficient)[1]
    return Reduction(reduced, is_minimal)
