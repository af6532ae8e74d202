"""Selects links by patterns of their nodes and types."""

import re
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.errors import InputError
from lighttime.plan.model import Plan
from lighttime.plan.overrides import WILDCARD, matches_pattern
from lighttime.scenario.nodes import NodeResolver

Mask = NDArray[np.bool_]
Patterns = list[str] | str | None  # None matches everything


def list_patterns(patterns: Patterns) -> list[str]:
    return [WILDCARD] if patterns is None else [patterns] if isinstance(patterns, str) else patterns


def split_link(pattern: str) -> tuple[str, str, bool]:
    """Return the two names in "A->B" or "A<->B", and whether it covers both directions."""
    if not (match := re.fullmatch(r"(.+?)(<?->)(.+)", pattern)):
        raise InputError(f"link {pattern!r} is not of the form 'A->B' or 'A<->B'")
    return match[1].strip(), match[3].strip(), match[2] == "<->"


class LinkMatcher:
    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._resolver = NodeResolver(plan.nodes)

    def _match_nodes(self, pattern: str) -> Mask:
        nodes = self._plan.nodes
        if WILDCARD not in pattern:
            return np.asarray(np.arange(len(nodes)) == self._resolver.find_node(pattern))
        return np.array([matches_pattern(pattern, node.name) for node in nodes])

    def match_hops(self, pattern: str) -> Mask:
        """Return the links of "A->B" or "A<->B". Raises `InputError` for an unknown node."""
        *names, is_two_way = split_link(pattern)
        first, second = map(self._match_nodes, names)
        sources, destinations = self._plan.link_source, self._plan.link_destination
        is_reverse = is_two_way & second[sources] & first[destinations]
        return np.asarray(first[sources] & second[destinations] | is_reverse)

    def match_links(self, link: Patterns, link_type: Patterns) -> Mask:
        """Return the links that match one of each. An unknown node matches none."""
        plan, type_patterns = self._plan, list_patterns(link_type)
        mask = np.full(len(plan.link_source), link is None)
        for pattern in () if link is None else list_patterns(link):
            with suppress(InputError):
                mask |= self.match_hops(pattern)
        is_matching_type = [
            any(matches_pattern(pattern, name) for pattern in type_patterns)
            for name in plan.link_types
        ]
        return np.asarray(mask & np.array(is_matching_type)[plan.link_type])
