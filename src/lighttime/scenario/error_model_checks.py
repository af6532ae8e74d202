"""Validation of `[error_model]` against a plan."""

from collections import Counter
from typing import Final

from lighttime.plan.document import Document, KeyPath
from lighttime.plan.errors import InputError
from lighttime.plan.model import Plan
from lighttime.plan.overrides import matches_pattern
from lighttime.scenario.conditions import DAMAGE_KINDS, ErrorModel, LinkModel, OutageModel
from lighttime.scenario.damage import tabulate_link_models
from lighttime.scenario.link_patterns import LinkMatcher, list_patterns, split_link
from lighttime.scenario.outages import list_outage_groups

MAX_EVENT_COUNT: Final = 100_000  # expected, per key of `crashes` and per rule of `outages`
_KEY_PATH: Final = ("error_model",)


def read_error_model(document: Document, table: object) -> ErrorModel:
    model = document.convert_struct(table or {}, ErrorModel, _KEY_PATH) or ErrorModel()
    if sum(getattr(model, kind) for kind in DAMAGE_KINDS) > 1 + 1e-9:
        document.report_problem(_KEY_PATH, "the four probabilities add up to more than 1")
    if model.min_fraction > model.max_fraction:
        document.report_problem(_KEY_PATH, "min_fraction exceeds max_fraction")
    return model


def _check_event_count(document: Document, key_path: KeyPath, count: float, noun: str) -> None:
    if count > MAX_EVENT_COUNT:
        message = f"mean_interval gives more than {MAX_EVENT_COUNT:,} {noun}"
        document.report_problem((*key_path, "mean_interval"), message)


def _check_link_values(document: Document, model: ErrorModel, plan: Plan) -> None:
    """Check the values that result from all rules. `read_error_model` checks the defaults."""
    values = tabulate_link_models(plan, model)
    failures = {
        "the four probabilities add up to more than 1": sum(map(values.__getitem__, DAMAGE_KINDS))
        > 1 + 1e-9,
        "min_fraction exceeds max_fraction": values["min_fraction"] > values["max_fraction"],
    }
    for message, is_invalid in failures.items():
        if len(links := is_invalid.nonzero()[0]):  # type: ignore[union-attr]
            message = f"for {plan.format_link(links.item(0))}, {message}"
            document.report_problem((*_KEY_PATH, "links"), message)


def check_error_model(document: Document, model: ErrorModel, plan: Plan) -> list[str]:
    """Report the problems of `model` to `document`, and return its warnings."""
    for pattern, crash_model in model.crashes.items():
        key_path: KeyPath = (*_KEY_PATH, "crashes", pattern)
        node_count = sum(matches_pattern(pattern, node.name) for node in plan.nodes)
        if not node_count:
            document.report_problem(key_path, f"{pattern!r} matches no node")
        count = node_count * plan.end / crash_model.mean_interval
        _check_event_count(document, key_path, count, "crashes")
    if not (model.links or model.outages):
        return []
    _check_link_values(document, model, plan)
    matcher, warnings = LinkMatcher(plan), []
    group_counts = Counter(id(group.model) for group in list_outage_groups(plan, model))
    rules: list[tuple[KeyPath, LinkModel | OutageModel]] = [
        ((*_KEY_PATH, key, index), rule)
        for key in ("links", "outages")
        for index, rule in enumerate(getattr(model, key))
    ]
    for key_path, rule in rules:
        try:
            for pattern in list_patterns(rule.link) if rule.link is not None else ():
                split_link(pattern)
        except InputError as error:
            document.report_problem((*key_path, "link"), str(error))
        is_used = bool(matcher.match_links(rule.link, rule.link_type).any())
        if isinstance(rule, OutageModel):
            is_used, max_duration = id(rule) in group_counts, rule.max_duration or rule.duration
            if rule.site is None and rule.link is None:
                document.report_problem(key_path, "an outage needs the key 'site' or 'link'")
            if max_duration < rule.duration:
                document.report_problem(key_path, "duration exceeds max_duration")
            count = group_counts[id(rule)] * (plan.end + max_duration) / rule.mean_interval
            _check_event_count(document, key_path, count, "outages")
        if not is_used:
            warnings.append(f"{document.locate(key_path)}: the rule matches no link of the plan")
            continue
        warnings += [
            f"{document.locate((*key_path, key))}: {pattern!r} matches no link of the plan"
            for key, patterns in (("link", rule.link), ("link_type", rule.link_type))
            for pattern in (patterns if isinstance(patterns, list) else ())
            if not matcher.match_links(**{"link": None, "link_type": None, key: pattern}).any()
        ]
    return warnings
