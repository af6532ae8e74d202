"""The replays that the search for causes will probably need, most probable first."""

from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, filterfalse
from typing import TypeVar

from lighttime.analysis.explain.candidates import Mode, Stage
from lighttime.analysis.explain.counterfactuals import Undo, Undos, group_locations

_T = TypeVar("_T")


def interleave_iterables(iterables: Iterable[Iterable[Undos]]) -> Iterator[Undos]:
    iterators = deque(map(iter, iterables))
    while iterators:
        iterator = iterators.popleft()
        if (item := next(iterator, None)) is not None:
            iterators.append(iterator)
            yield item


def choose_split(start: int, end: int) -> int:
    """Return where to split the locations `start:end`. The first of a stage is the likeliest."""
    return (start + end) // 2 if start else 1


def list_halves(parts: Iterable[Sequence[_T]]) -> Iterator[Sequence[_T]]:
    """Yield `parts`, their halves and so on, breadth-first."""
    pending = deque(parts)
    while pending:
        yield (part := pending.popleft())
        if middle := len(part) // 2:
            pending += part[middle:], part[:middle]


def predict_bisection(
    context: Undos, locations: list[Undos], start: int, end: int
) -> Iterator[Undos]:
    pending = deque([(start, end)])
    while pending:
        start, end = pending.popleft()
        if end - start > 1:
            point = choose_split(start, end)
            yield context + tuple(chain(*locations[:point]))
            pending += (start, point), (point, end)


def predict_stages(context: Undos, stages: Iterable[Stage]) -> Iterator[Undos]:
    """Assume that a stage with one option keeps it, and that one with several keeps none.

    The first of `stages` is under test, so its options come first.
    """
    bisections: list[Iterable[Undos]] = []
    for index, stage in enumerate(stages):
        undos = tuple(undo for undo in stage.undos if undo not in context)
        if stage.mode == Mode.CHOICE and len(undos) > 1:
            options = [(*context, undo) for undo in undos]
            bisections.append(options)
            yield from () if index else options
        elif undos:
            yield context + undos
            locations = group_locations(undos)
            bisections.append(predict_bisection(context, locations, 0, len(locations)))
            context += undos
    yield from interleave_iterables(bisections)


def predict_narrowing(
    context: Undos, undos: Undos, parts: Iterable[Sequence[Undo]]
) -> Iterator[Undos]:
    """Assume that none of `parts` can be dropped from `undos`."""
    return (context + tuple(filterfalse({*part}.__contains__, undos)) for part in parts)


def predict_reductions(context: Undos, undos: Undos) -> Iterator[Undos]:
    """Yield the replays of one cause without a part of it, and without a part of its context."""

    def predict_contexts() -> Iterator[Undos]:
        for part in list_halves([group_locations(context)]):
            rest = tuple(filterfalse({*chain(*part)}.__contains__, context))
            yield from (rest, rest + undos)

    periods = list_halves([sorted(undos, key=lambda undo: undo.start)])
    return interleave_iterables([predict_narrowing(context, undos, periods), predict_contexts()])
