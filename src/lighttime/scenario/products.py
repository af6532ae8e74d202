"""The products, or submissions, that a change drops or gives another priority."""

import weakref
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from itertools import pairwise
from typing import Final, NamedTuple

import numpy as np
from msgspec import structs

from lighttime.plan.constants import NEVER, PRIORITY_NAMES
from lighttime.plan.document import describe_unknown_name
from lighttime.plan.errors import InputError
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.plan.overrides import WILDCARD, matches_pattern
from lighttime.plan.priority_changes import PriorityChange, PriorityTable
from lighttime.plan.submissions import attach_submissions
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.schema import ProductTable

_DROPPED: Final = -1  # instead of a priority
_UNCHANGED: Final = -2


class FlowPart(NamedTuple):
    """A changed flow. Its sequence number `k` is number `rows[k]` of flow `base_index`."""

    flow: Flow
    base_index: int
    rows: range | IntArray


def _matches_flow(rule: ProductTable, flow: Flow) -> bool:
    names = flow.class_name, flow.name
    return rule.flow is None or any(matches_pattern(rule.flow, name) for name in names)


def list_product_names(flow: Flow) -> list[str]:
    """Return the name of each submission, or nothing if `flow` has no names."""
    if flow.submissions is None or flow.submissions.name_text is None:
        return []
    return [*map(flow.get_submission_name, range(flow.count_submissions(NEVER)))]


class _NameIndex:
    """The rows of a submissions list, in the order of their names."""

    def __init__(self, flow: Flow) -> None:
        names = list_product_names(flow)
        rows = sorted((row for row, name in enumerate(names) if name), key=names.__getitem__)
        self._names, self._rows = [names[row] for row in rows], np.array(rows, np.int64)
        self._matches: dict[str, IntArray] = {}  # by pattern

    def find_rows(self, pattern: str) -> IntArray:
        """Return the rows that match `pattern`. Only names with its literal prefix are compared."""
        if pattern not in self._matches:
            prefix, wildcard, _ = pattern.partition(WILDCARD)
            first = bisect_left(self._names, prefix)
            length = len(prefix) if wildcard else None
            end = bisect_right(self._names, prefix, first, key=lambda name: name[:length])
            rows = self._rows[first:end]
            if wildcard:
                rows = rows[[matches_pattern(pattern, name) for name in self._names[first:end]]]
            self._matches[pattern] = rows
        return self._matches[pattern]


# By the identity of a live `SubmissionList.name_bounds`, and the number of its submissions.
_NAME_INDEXES: Final[dict[tuple[int, int], _NameIndex]] = {}


def _match_rows(rule: ProductTable, flow: Flow) -> IntArray:
    """Return the rows of the listed `flow` that match `rule`, in any order."""
    assert flow.submissions
    if not _matches_flow(rule, flow):
        return np.arange(0)
    bounds, count = flow.submissions.name_bounds, flow.count_submissions(NEVER)
    if rule.name is None or bounds is None:
        return np.arange(count if rule.name is None else 0)
    if (index := _NAME_INDEXES.get(key := (id(bounds), count))) is None:
        index = _NAME_INDEXES[key] = _NameIndex(flow)
        weakref.finalize(bounds, _NAME_INDEXES.pop, key, None)
    return index.find_rows(rule.name)


def _count_past_rows(flow: Flow, time: int) -> int:
    """Return how many submissions exist before `time`. At time 0, a backlog can change flows."""
    return flow.count_submissions(NEVER if flow.is_backlog else time) if time else 0


def count_matches(rule: ProductTable, flows: Sequence[Flow], time: int) -> tuple[int, int]:
    """Return how many submissions match `rule` before `time`, and how many from then on."""
    past_count = total_count = 0
    for flow in flows:
        first = _count_past_rows(flow, NEVER if flow.is_backlog and rule.drop else time)
        if flow.submissions:
            rows = _match_rows(rule, flow)
            past_count += int((rows < first).sum())
            total_count += len(rows)
        elif rule.name is None and _matches_flow(rule, flow):
            past_count += first
            total_count += flow.count_submissions(NEVER)
    return past_count, total_count - past_count


def check_product_rule(rule: ProductTable, plan: Plan, time: int) -> None:
    """Raise `InputError` unless `rule` can change a submission of `plan` from `time` on."""
    if rule.name is None and rule.flow is None:
        raise InputError("a product needs the key 'name' or 'flow'")
    if (rule.priority is None) != rule.drop:
        raise InputError("a product needs either `priority` or `drop = true`")
    flows = [flow for flow in plan.flows if _matches_flow(rule, flow)]
    if rule.flow is not None and not flows:
        class_names = dict.fromkeys(flow.class_name for flow in plan.flows)
        raise InputError(describe_unknown_name("flow", rule.flow, class_names))
    past_count, future_count = count_matches(rule, flows, time)
    if rule.name is not None and not past_count + future_count:
        names = dict.fromkeys(name for flow in flows for name in list_product_names(flow) if name)
        hint = "" if names else "; only a submissions list has names, so select by `flow`"
        raise InputError(describe_unknown_name("product", rule.name, names) + hint)
    if not future_count and (rule.drop or not past_count):
        hint = "; an accepted one cannot be dropped, but can get a lower priority"
        raise InputError(
            f"this changes the past: {rule.name or rule.flow!r} has no product that is created "
            f"from {describe_plan_time(plan, time)} on{hint * bool(past_count)}"
        )


def is_applicable_rule(rule: ProductTable, plan: Plan, time: int) -> bool:
    """Return whether `check_product_rule` accepts `rule`."""
    try:
        check_product_rule(rule, plan, time)
    except InputError:
        return False
    return True


def list_priority_changes(
    flows: Sequence[Flow],
    rules: Sequence[ProductTable],
    time: int,
    earlier_changes: Sequence[PriorityChange] = (),
) -> list[PriorityChange]:
    """Return what `rules` make of the submissions before `time`, which stay in their flows.

    The result also covers `earlier_changes`, even where a rule restores the flow's priority.
    """
    changes, earlier_streams = [], PriorityTable([*earlier_changes]).streams
    for stream, flow in enumerate(flows):
        count = _count_past_rows(flow, time)
        flow_rules = [rule for rule in rules if rule.priority and _matches_flow(rule, flow)]
        if not (count and (flow_rules or stream in earlier_streams)):
            continue
        # A periodic flow changes as a whole.
        priorities = np.full(count if flow.submissions else 1, _UNCHANGED)
        for _, first, end, priority in earlier_streams.get(stream, []):
            priorities[first:end] = priority
        was_unchanged = priorities == _UNCHANGED
        for rule in flow_rules:
            is_whole = rule.name is None
            rows = _match_rows(rule, flow) if flow.submissions else np.flatnonzero([is_whole])
            priorities[rows[rows < count]] = PRIORITY_NAMES.index(rule.priority)
        priorities[was_unchanged & (priorities == flow.priority)] = _UNCHANGED
        starts = [0, *(np.flatnonzero(np.diff(priorities)) + 1).tolist()]
        changes += [
            PriorityChange(stream, first, end, priorities.item(first))
            for first, end in pairwise([*starts, count])
            if priorities[first] != _UNCHANGED
        ]
    return changes


def _select_listed_rows(flow: Flow, rows: IntArray) -> Flow:
    assert flow.submissions
    if not len(rows):
        return structs.replace(flow, original_source=None).select_period(0, 0)
    selected = attach_submissions(flow, flow.submissions.select_rows(rows))
    return structs.replace(selected, start=0) if flow.is_backlog else selected


def _split_flow(
    flow: Flow, rules: Sequence[ProductTable], time: int
) -> dict[int, tuple[Flow, range | IntArray]]:
    """Return the submissions of `flow` by new priority. That of `flow` is always present."""
    first, count = _count_past_rows(flow, time), flow.count_submissions(NEVER)
    rules = [
        rule
        for rule in rules
        if _matches_flow(rule, flow) and (flow.submissions or rule.name is None)
        if not (flow.is_backlog and rule.drop)
    ]
    values = [PRIORITY_NAMES.index(rule.priority) if rule.priority else _DROPPED for rule in rules]
    if not rules or first == count or (not flow.submissions and values[-1] == flow.priority):
        return {flow.priority: (flow, range(count))}
    if not flow.submissions:
        return {
            flow.priority: (flow.select_period(0, time), range(first)),
            values[-1]: (flow.select_period(time, NEVER), range(first, count)),
        }
    priorities = np.full(count, flow.priority)
    for rule, value in zip(rules, values, strict=True):
        rows = _match_rows(rule, flow)
        priorities[rows[rows >= first]] = value
    if (priorities == flow.priority).all():
        return {flow.priority: (flow, range(count))}
    return {
        value: (_select_listed_rows(flow, rows := np.flatnonzero(priorities == value)), rows)
        for value in sorted({flow.priority, *priorities.tolist()})
    }


def split_flows(flows: Sequence[Flow], rules: Sequence[ProductTable], time: int) -> list[FlowPart]:
    """Apply `rules` to the submissions from `time` on.

    Each of `flows` keeps its index, and its sequence numbers before `time`. The submissions with
    another priority form further flows of the same class.
    """
    kept_parts, moved_parts = list[FlowPart](), list[FlowPart]()
    used_names = {flow.name for flow in flows}
    for index, flow in enumerate(flows):
        for priority, (part, rows) in _split_flow(flow, rules, time).items():
            if priority == flow.priority:
                kept_parts.append(FlowPart(part, index, rows))
            elif priority != _DROPPED:
                name = f"{flow.name} (as {PRIORITY_NAMES[priority]})"
                if name in used_names:  # by an earlier branch
                    name += f" {len(flows) + len(moved_parts)}"
                part = structs.replace(
                    part, name=name, shared_class=flow.class_name, priority=priority
                )
                moved_parts.append(FlowPart(part, index, rows))
    return kept_parts + moved_parts


def change_products(flows: list[Flow], rules: Sequence[ProductTable], time: int) -> list[Flow]:
    """Return the flows of `split_flows`."""
    return [part.flow for part in split_flows(flows, rules, time)] if rules else flows
