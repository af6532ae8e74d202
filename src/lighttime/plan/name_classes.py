"""Classes of flows, nodes and hops: the names that differ only in their numbers."""

import re
from collections.abc import Collection, Iterable, Mapping
from typing import Final

from lighttime.plan.overrides import WILDCARD, matches_pattern

MAX_CLASS_COUNT: Final = 32


def classify_names(names: Iterable[str]) -> dict[str, str]:
    """Return the pattern of each name. Beyond `MAX_CLASS_COUNT` patterns, all names share `*`.

    Within that limit, a name keeps its numbers if its pattern would match another class, as `M*`
    of `M2020` would match `MRO`.
    """
    patterns = {name: re.sub(r"\d+", WILDCARD, name) for name in names}
    classes = set(patterns.values())
    if len(classes) > MAX_CLASS_COUNT:
        return dict.fromkeys(patterns, WILDCARD)
    ambiguous = {
        pattern
        for pattern in classes
        if any(matches_pattern(pattern, other) for other in classes - {pattern})
    }
    exact = {name: name if pattern in ambiguous else pattern for name, pattern in patterns.items()}
    return exact if len(set(exact.values())) <= MAX_CLASS_COUNT else patterns


def group_names(names: Collection[str]) -> dict[str, list[str]]:
    """Return all `names` that each pattern matches, which can include those of other classes."""
    return {
        pattern: [name for name in names if matches_pattern(pattern, name)]
        for pattern in dict.fromkeys(classify_names(names).values())
    }


def compress_names(values: Mapping[str, str], names: Collection[str]) -> dict[str, str]:
    """Replace the keys of `values` by a pattern where all `names` that it matches agree."""
    compressed = dict(values)
    for pattern, members in group_names(names).items():
        if members[0] in values and all(values.get(name) == values[members[0]] for name in members):
            for name in members:
                compressed.pop(name, None)
            compressed[pattern] = values[members[0]]
    return compressed
