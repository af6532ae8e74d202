"""Omits from a saved branch the leading list items that the previous branch has too.

Each branch has the revisions, faults and crashes of all earlier ones, so whole lists would make
the input's manifest quadratic in the changes.
"""

from collections.abc import Sequence
from itertools import pairwise, takewhile
from typing import Any

from msgspec import structs

from lighttime.scenario.change_types import ResolvedBranch
from lighttime.scenario.run_config import PlanRevision


def _get_lists(branch: ResolvedBranch) -> list[list[Any]]:
    inputs = branch.source.inputs
    uncut_revisions = inputs.uncut.revisions if inputs.uncut else []
    return [branch.source.revisions, inputs.faults, inputs.crashes, uncut_revisions]


def _replace_lists(branch: ResolvedBranch, lists: list[list[Any]]) -> ResolvedBranch:
    revisions, faults, crashes, uncut_revisions = lists
    inputs = branch.source.inputs
    uncut = inputs.uncut and structs.replace(inputs.uncut, revisions=uncut_revisions)
    inputs = structs.replace(inputs, faults=faults, crashes=crashes, uncut=uncut)
    source = structs.replace(branch.source, revisions=revisions, inputs=inputs)
    return structs.replace(branch, source=source)


def _is_same_item(pair: tuple[Any, Any]) -> bool:
    """The tables of revisions are compared by identity."""
    first, second = pair
    if first is second or not isinstance(first, PlanRevision):
        return bool(first == second)
    return all(
        old is new
        or (isinstance(old, int | list) and old == new)
        or (isinstance(old, dict) and not (old or new))
        for old, new in zip(structs.astuple(first), structs.astuple(second), strict=True)
    )


def omit_shared_prefixes(
    branches: Sequence[ResolvedBranch],
) -> tuple[tuple[ResolvedBranch, ...], list[list[int]]]:
    """Return the shortened `branches`, and the lengths of the prefixes from the second on."""
    shortened, lengths = [*branches[:1]], []
    for previous, branch in pairwise(branches):
        pairs = [*zip(_get_lists(previous), _get_lists(branch), strict=True)]
        counts = [len([*takewhile(_is_same_item, zip(*pair, strict=False))]) for pair in pairs]
        lists = [items[count:] for (_, items), count in zip(pairs, counts, strict=True)]
        shortened.append(_replace_lists(branch, lists))
        lengths.append(counts)
    return tuple(shortened), lengths


def restore_shared_prefixes(
    branches: Sequence[ResolvedBranch], lengths: list[list[int]]
) -> tuple[ResolvedBranch, ...]:
    """Reverse `omit_shared_prefixes`."""
    restored = [*branches[:1]]
    for branch, counts in zip(branches[1:], lengths, strict=True):
        columns = zip(_get_lists(restored[-1]), counts, _get_lists(branch), strict=True)
        restored.append(_replace_lists(branch, [old[:count] + new for old, count, new in columns]))
    return tuple(restored)
