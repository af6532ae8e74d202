"""The settings that apply to one hop, flow or node.

A key may contain `*`, which matches any text. Each field comes from the most specific key that
sets it: an exact name, then the pattern with the most other characters, then the later pattern.
"""

import fnmatch
import re
from functools import lru_cache
from typing import Final, TypeVar

from msgspec import structs

from lighttime.plan.model import Flow
from lighttime.plan.settings import FlowSettings, HopSettings, NodeSettings, Section, Settings

WILDCARD: Final = "*"
SectionT = TypeVar("SectionT", bound=Section)


@lru_cache(maxsize=4096)
def _compile_pattern(pattern: str) -> re.Pattern[str]:
    return re.compile(fnmatch.translate(re.sub(r"([\[?])", r"[\1]", pattern)))


def matches_pattern(pattern: str, name: str) -> bool:
    """Return whether `name` matches `pattern`, in which only `*` is special."""
    return _compile_pattern(pattern).match(name) is not None


def compute_specificity(pattern: str) -> int:
    return len(pattern) - pattern.count(WILDCARD)


@lru_cache(maxsize=16)
def _list_patterns(keys: tuple[str, ...]) -> list[str]:
    """Return the patterns among `keys`, least specific first."""
    patterns = (key for key in keys if WILDCARD in key)
    return sorted(patterns, key=compute_specificity)


def _merge_entries(table: dict[str, SectionT], merged: SectionT, *names: str) -> SectionT:
    """Apply to `merged` the patterns of `table` that match any of `names`, then those keys."""
    patterns = [
        key
        for key in _list_patterns(tuple(table))
        if any(matches_pattern(key, name) for name in names)
    ]
    for key in filter(table.__contains__, (*patterns, *names)):
        fields = structs.asdict(table[key]).items()
        merged = structs.replace(
            merged, **{field: value for field, value in fields if value is not None}
        )
    return merged


def get_hop_settings(settings: Settings, hop_name: str) -> HopSettings:
    """Return the overrides for `hop_name`, a result of `Plan.format_hop`."""
    return _merge_entries(settings.hops, HopSettings(), hop_name)


def get_flow_settings(settings: Settings, flow: Flow) -> FlowSettings:
    return _merge_entries(settings.flows, FlowSettings(), flow.class_name, flow.name)


def get_node_settings(settings: Settings, node_name: str) -> NodeSettings:
    return _merge_entries(settings.nodes, NodeSettings(), node_name)
