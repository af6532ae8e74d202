"""Conversion to transmit times of a plan whose times hold at some nodes, its time reference."""

import re
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Final

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.model import Node
from lighttime.plan.overrides import WILDCARD, matches_pattern
from lighttime.plan.units import describe_duration, format_count
from lighttime.scenario.contact_list import ContactList
from lighttime.scenario.formats.options import describe_option
from lighttime.scenario.formats.reference_statements import ReferenceStatement
from lighttime.scenario.formats.times import MAX_PLAN_TIME, shift_times
from lighttime.scenario.nodes import NodeResolver
from lighttime.scenario.schema import NodeReference

NodeMask = NDArray[np.bool_]
_MAX_IGNORED_DELAY: Final = SECOND
_EARTH_NODE: Final = re.compile(r"(?i)dss[-_ ]?\d+|dsn|earth")
_TRANSMIT_TERM: Final = re.compile(r"(?i)^ett$|transmi")
_UTC_STATEMENT: Final = re.compile("(?i)utc|gmt")
_MAX_LISTED_NODES: Final = 8
_ADVICE: Final = (
    f"name the nodes at which the times hold with {describe_option('time_reference')}; "
    "'*' reads all times as transmit times"
)


def match_reference_nodes(patterns: Sequence[NodeReference], nodes: list[Node]) -> NodeMask:
    """Return the `nodes` that `patterns` select. Raises `InputError` if one selects none."""
    mask, resolver = np.zeros(len(nodes), np.bool_), NodeResolver(nodes)
    for pattern in map(str, patterns):
        if WILDCARD not in pattern:
            mask[resolver.find_node(pattern)] = True
        elif any(matches := [matches_pattern(pattern, node.name) for node in nodes]):
            mask |= matches
        else:
            raise InputError(f"{pattern!r} matches no node")
    return mask


def _find_earth_nodes(distant: ContactList, may_use_direction: bool) -> NodeMask | None:
    """Return the nodes on Earth, if each of the `distant` contacts evidently has exactly one."""
    is_earth = np.array([bool(_EARTH_NODE.fullmatch(name)) for name in distant.node_names])
    if may_use_direction and not is_earth.any():
        is_earth[distant.destination] = True  # valid only if all of them are downlinks
    return is_earth if (is_earth[distant.source] != is_earth[distant.destination]).all() else None


def _resolve_statement(
    statement: ReferenceStatement, distant: ContactList, nodes: list[Node], has_option: bool
) -> NodeMask | None:
    """Return the nodes that `statement` means, or None if the file does not identify them."""
    if statement.kind == "nodes":
        with suppress(InputError):  # it may name a time scale instead
            names = re.findall(r"""[^\s,;|"'\[\]][^\t,;|"'\[\]]*""", statement.text)
            return match_reference_nodes(list(map(str.strip, names)), nodes) if names else None
    if statement.kind in ("nodes", "mention") or not len(distant.start):
        return None
    is_receive_time = bool(re.search(r"(?i)ert|rece", statement.text))
    is_earth = _find_earth_nodes(distant, is_receive_time and not has_option)
    if is_earth is None or statement.kind == "earth":
        return is_earth
    is_distant = np.isin(np.arange(len(nodes)), (distant.source, distant.destination))
    return is_distant & ~is_earth


def _find_received_rows(contacts: ContactList, reference: NodeMask) -> NDArray[np.bool_]:
    return reference[contacts.destination] & ~reference[contacts.source]


def _resolve_statements(
    contacts: ContactList, distant: ContactList, nodes: list[Node], has_option: bool
) -> dict[ReferenceStatement, NodeMask]:
    """Return the statements that identify nodes, lists first. All lists have their union."""
    resolved = {
        item: mask
        for item in sorted(contacts.reference_statements, key=lambda item: item.kind != "nodes")
        if (mask := _resolve_statement(item, distant, nodes, has_option)) is not None
    }
    lists = [item for item in resolved if item.kind == "nodes"]
    if lists:
        union: NodeMask = np.logical_or.reduce([resolved[item] for item in lists])
        resolved |= dict.fromkeys(lists, union)
        rows = _find_received_rows(distant, union)
        for item, mask in resolved.items():
            if (rows != _find_received_rows(distant, mask)).any():
                raise InputError(
                    f"{contacts.path}:{item.line}: the file states both {lists[0].text!r} and "
                    f"{item.text!r}, which put different contacts in receive time; remove one"
                )
    return resolved


def _select_reference(
    contacts: ContactList, nodes: list[Node], option: NodeMask | None, warnings: list[str]
) -> NodeMask | None:
    """Return the file's own time reference, or else `option`."""
    statements = contacts.reference_statements
    if not statements:
        return option
    distant = contacts.select_rows(contacts.delay > _MAX_IGNORED_DELAY)
    terms = {item.kind: item for item in statements if item.kind in ("earth", "spacecraft")}
    if len(terms) > 1 and len(distant.start):
        earth_terms = (item.text for item in statements if item.kind == "earth")
        if all(map(_TRANSMIT_TERM.search, earth_terms)):  # uplinks in ETT and downlinks in SCET
            return np.ones(len(nodes), np.bool_)
        first, second = terms.values()
        raise InputError(
            f"{contacts.path}:{second.line}: the file states both {first.text!r} and "
            f"{second.text!r}; give all times at the same end of each link"
        )
    resolved = _resolve_statements(contacts, distant, nodes, option is not None)
    for statement in statements if len(distant.start) and (resolved or option is not None) else ():
        is_known = statement in resolved or _UTC_STATEMENT.match(statement.text)
        if statement.kind == "nodes" and not is_known:
            warnings.append(
                f"{contacts.path}:{statement.line}: the file states {statement.text!r}, which is "
                "ignored, since the plan lacks one of those nodes"
            )
    if resolved:
        statement, reference = next(iter(resolved.items()))
        rows = _find_received_rows(distant, reference)
        if option is None or (rows != _find_received_rows(distant, option)).any():
            names = [nodes[index].name for index in np.flatnonzero(reference)]
            names[_MAX_LISTED_NODES:] = ["..."] * (len(names) > _MAX_LISTED_NODES)
            remark = "" if option is None else ", whatever time reference is given elsewhere"
            texts = dict.fromkeys(item.text for item in resolved if item.kind == "nodes")
            warnings.append(
                f"{contacts.path}:{statement.line}: the file states "
                f"{' and '.join(map(repr, texts or [statement.text]))}, so its "
                f"times hold at {', '.join(names)}{remark}: contacts that arrive there are in "
                "receive time, and all others in transmit time"
            )
        return reference
    for statement in statements if option is None and len(distant.start) else ():
        location = f"{contacts.path}:{statement.line}"
        if statement.kind in terms:
            raise InputError(
                f"{location}: the file states {statement.text!r}, but not which nodes are on "
                f"Earth; {_ADVICE}"
            )
        if statement.kind == "mention" or not _UTC_STATEMENT.match(statement.text):
            warnings.append(
                f"{location}: the file mentions {statement.text!r}, but its times are read as "
                f"transmit times; if that is wrong, {_ADVICE}"
            )
    return option


def _check_two_way_passes(contacts: ContactList, reference: NodeMask | None) -> None:
    """Refuse distant passes whose one interval serves both directions, unless it has a node."""
    is_ambiguous = contacts.delay > _MAX_IGNORED_DELAY
    if reference is not None:
        is_ambiguous &= ~reference[contacts.source] & ~reference[contacts.destination]
    if is_ambiguous.any():
        row = int(is_ambiguous.argmax())
        first, second = (
            contacts.node_names[i[row]] for i in (contacts.source, contacts.destination)
        )
        raise InputError(
            f"{contacts.locate_row(row)}: the light time is "
            f"{describe_duration(contacts.delay.item(row))}, and the file does not say whether "
            f"its times hold at {first!r} or at {second!r}; {_ADVICE}"
        )


def _subtract_delays(contacts: ContactList, is_received: NDArray[np.bool_]) -> ContactList:
    """Return `contacts` with the rows `is_received` earlier by their delay."""
    end_delay = contacts.delay if contacts.end_delay is None else contacts.end_delay
    start = contacts.start - contacts.delay * is_received
    end = np.where(contacts.end == NEVER, NEVER, contacts.end - end_delay * is_received)
    # A change of the delay must neither split a pass nor make its rows overlap.
    rows, keys = contacts.link_order
    earlier, later = rows[:-1], rows[1:]
    gaps = contacts.start[later] - contacts.end[earlier]
    is_joined = (keys[:-1] == keys[1:]) & (gaps >= 0) & (start[earlier] < start[later])
    is_joined &= (gaps == 0) | (end[earlier] > start[later])
    end[earlier[is_joined]] = start[later[is_joined]]
    last_receive_time = int(contacts.end.max(initial=0, where=is_received & (end != NEVER)))
    return replace(contacts, start=start, end=end, last_receive_time=last_receive_time)


def _cut_at_plan_start(contacts: ContactList, is_early: NDArray[np.bool_]) -> ContactList:
    warning = (
        f"{contacts.locate_row(int(is_early.argmax()))}: what is received here is transmitted "
        "before plan time 0, so that part is omitted "
        f"({format_count(int(is_early.sum()), 'contact')}); to keep it, start the plan earlier"
    )
    start = np.where(is_early, 0, contacts.start)
    if contacts.end_delay is not None:
        shares = (start - contacts.start) / (contacts.end - contacts.start).clip(1)
        changes = (shares * (contacts.end_delay - contacts.delay)).astype(np.int64)
        contacts = replace(contacts, delay=contacts.delay + changes)
    contacts = replace(contacts, start=start, warnings=[*contacts.warnings, warning])
    return contacts.select_rows(~is_early | (contacts.end > 0))


def convert_to_transmit_times(
    contacts: ContactList, nodes: list[Node], option: NodeMask | None, *, may_move_epoch: bool
) -> ContactList:
    """Return `contacts`, which are indexed by `nodes`, in transmit times.

    `option` is the time reference of a file that states none. With `may_move_epoch`, a file with
    dates gets an earlier epoch if its first transmission precedes that.
    """
    warnings = list(contacts.warnings)
    try:
        reference = _select_reference(contacts, nodes, option, warnings)
        if contacts.has_two_way_passes:
            _check_two_way_passes(contacts, reference)
    except InputError as error:
        return replace(contacts, problems=[*contacts.problems, *error.problems])
    contacts = replace(contacts, warnings=warnings, time_reference=reference)
    if reference is None:
        return contacts
    # Invalid rows keep the values for which they are refused.
    is_received = _find_received_rows(contacts, reference) & (contacts.start < contacts.end)
    is_received &= (contacts.delay > 0) & (contacts.delay <= MAX_PLAN_TIME)
    is_received &= (contacts.start >= 0) | (contacts.epoch is not None)
    if not is_received.any():
        return contacts
    was_inside = is_received & (contacts.start >= 0)
    contacts = _subtract_delays(contacts, is_received)
    is_early = was_inside & (contacts.start < 0)
    if not is_early.any():
        return contacts
    if contacts.epoch is None or not may_move_epoch:
        return _cut_at_plan_start(contacts, is_early)
    shift = -(int(contacts.start[is_early].min()) // SECOND) * SECOND
    return replace(shift_times(contacts, shift), epoch=contacts.epoch - shift)
