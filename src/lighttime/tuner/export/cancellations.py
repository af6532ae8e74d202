"""The input and the causes of the LTP sessions that ION cancels. It loses their bundles."""

import math
from dataclasses import replace

import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.plan.model import ContactTable, Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_duration
from lighttime.protocol.ltp.parameters import HopParameters
from lighttime.replay.outcome import CancelledSession
from lighttime.scenario.changes import Change, change_settings
from lighttime.scenario.damage import apply_fault
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.intervals import clip_to_windows, select_rows, subtract_contacts
from lighttime.scenario.model import LinkFault
from lighttime.scenario.run_config import Crash, RunConfig, SessionContacts
from lighttime.tuner.export.next_hops import find_next_hops
from lighttime.tuner.search.keys import format_assignments


def build_session_contacts(
    plan: Plan, actual: ContactTable, crashes: list[Crash]
) -> SessionContacts:
    for crash in crashes:
        links = np.flatnonzero(plan.link_destination == crash.node).tolist()
        downtime = LinkFault(links, crash.time, crash.time + crash.downtime, outage=True)
        actual = apply_fault(actual, downtime)
    return SessionContacts(plan.contacts, actual)


def _find_excess_delays(plan: Plan, table: ContactTable) -> dict[tuple[int, int], int]:
    """Return the most by which each hop of `table` exceeds its planned delay, if it does."""
    planned, excesses = plan.contacts, dict[tuple[int, int], int]()
    parts, rows = clip_to_windows(table, planned.offsets, planned.start, planned.end)
    link_excesses = np.zeros_like(plan.link_source)
    np.maximum.at(link_excesses, parts.link, parts.delay - planned.delay[rows])
    for link in np.flatnonzero(link_excesses).tolist():
        hop = plan.link_source.item(link), plan.link_destination.item(link)
        excesses[hop] = max(excesses.get(hop, 0), link_excesses.item(link))
    return excesses


def derive_margins(plan: Plan, measured: ContactTable, settings: Settings) -> list[Change]:
    """Return the margins with which ION's timers cover the `measured` light times."""
    excesses, values = _find_excess_delays(plan, measured), dict[str, int]()
    for node, peer in sorted({*excesses, *(hop[::-1] for hop in excesses)}):
        excess = (excesses.get((node, peer), 0) + excesses.get((peer, node), 0)) / 2
        if (
            plan.find_links(node, peer)
            and excess > HopParameters(plan, settings, node, peer).margin
        ):
            margin = settings.timers.margin + math.ceil(excess / SECOND) * SECOND
            values[plan.format_hop(node, peer)] = margin
    reason = "ION's timers follow the planned light time, and the measured one is longer"
    return [Change(reason, format_assignments(plan, "hops", "margin", values))] if values else []


def move_margins_to_delays(
    plan: Plan, actual: ContactTable, settings: Settings
) -> tuple[Plan, Settings]:
    """Move the part of each hop's margin that `actual` delays take into its planned delay.

    The timeouts remain. A trial's nodes would add the measured excess to them, and ION does not.
    Their routers learn the delay too, so nothing moves if a node has several next hops.
    """
    if not any(hop.margin for hop in settings.hops.values()) or any(
        len(peers) > 1 for peers in find_next_hops(plan).values()
    ):
        return plan, settings
    planned, values = plan.contacts, dict[str, int]()
    parts, rows = clip_to_windows(actual, planned.offsets, planned.start, planned.end)
    excesses, shifts = parts.delay - planned.delay[rows], np.zeros_like(plan.link_source)
    for node, peer in _find_excess_delays(plan, actual):
        hops = (node, peer), (peer, node)
        links = [plan.find_links(*hop) for hop in hops]
        hop_excesses = [excesses[np.isin(parts.link, item)] for item in links]
        if all(map(len, hop_excesses)):
            margins = [HopParameters(plan, settings, *hop).margin for hop in hops]
            excess = sum(int(item.min()) for item in hop_excesses) // 2
            # ION's ranges are whole seconds, so a fraction would change its simulated timeouts.
            if (shift := min(excess, min(margins) - settings.timers.margin) // SECOND * SECOND) > 0:
                shifts[links[0] + links[1]] = shift
                for hop, margin in zip(hops, margins, strict=True):
                    values[plan.format_hop(*hop)] = margin - shift
    change = Change("", format_assignments(plan, "hops", "margin", values))
    contacts = replace(planned, delay=planned.delay + shifts[planned.link])
    return replace(plan, contacts=contacts), change_settings(settings, [change])


def describe_cancellation(run_config: RunConfig, session: CancelledSession) -> str:
    """Name the outage, the light time or the segment loss for which ION cancels `session`."""
    plan, contacts = run_config.plan, run_config.session_contacts
    assert contacts is not None
    node, peer = session.node, session.peer
    links = [*plan.find_links(node, peer), *plan.find_links(peer, node)]

    def select_overlaps(table: ContactTable) -> ContactTable:
        is_overlap = (table.start < session.end) & (table.end > session.start)
        return select_rows(table, np.flatnonzero(is_overlap & np.isin(table.link, links)))

    def describe_row(table: ContactTable, row: np.intp) -> str:
        link, start = table.link[row], int(table.start[row]) // SECOND * SECOND
        hop = plan.format_hop(plan.link_source[link], plan.link_destination[link])
        return f"{hop} at about {describe_plan_time(plan, start)}"

    silent = select_overlaps(subtract_contacts(contacts.planned, contacts.actual))
    actual, duration = select_overlaps(contacts.actual), session.end - session.start
    excesses = _find_excess_delays(replace(plan, contacts=contacts.planned), actual)
    excess = sum(excesses.values())
    silent_times = np.minimum(silent.end, session.end) - np.maximum(silent.start, session.start)
    if excess > max(silent_times.max(initial=0), duration * actual.loss.max(initial=0)):
        cause = f"the round trip of {plan.format_hop(node, peer)} is {describe_duration(excess)} "
        cause += "longer than planned, and"
        advice = "Put the actual light time in the planned contacts."
    elif len(silent_times) and silent_times.max() >= duration * actual.loss.max(initial=0) / 2:
        cause = f"an outage of {describe_row(silent, silent_times.argmax())}"
        advice = "If the outage is known in advance, remove that time from the planned contacts."
    else:
        cause = f"a segment loss of {actual.loss.max():.0%} on "
        cause += describe_row(actual, actual.loss.argmax())
        advice = "Raise that hop's max_retries, or remove that time from the planned contacts."
    return (
        f"NOT met: {cause} outlasts ION's retries. ION cancels the LTP sessions in it, and loses "
        f"their anonymous bundles. {advice}"
    )
