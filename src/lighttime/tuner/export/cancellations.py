"""The outages that outlast ION's retries. ION then loses the anonymous bundles of the session."""

from collections.abc import Iterator

import numpy as np

from lighttime.plan.model import ContactTable, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.ltp.parameters import HopParameters
from lighttime.scenario.damage import apply_fault
from lighttime.scenario.intervals import find_passes, subtract_contacts
from lighttime.scenario.model import LinkFault
from lighttime.scenario.run_config import CancellingOutage, RunConfig
from lighttime.tuner.export.ion import MIN_RETRIES


def _find_exhausting_windows(
    plan: Plan, settings: Settings, silent: ContactTable, actual: ContactTable, link: int
) -> Iterator[tuple[int, int, int]]:
    """Yield the `silent` row, start and end of the times from which every retry on `link` is lost.

    Timers are suspended between contacts, and each silent part of a pass takes at least one retry.
    """
    node, peer = plan.link_source.item(link), plan.link_destination.item(link)
    parameters = HopParameters(plan, settings, node, peer)
    actual_starts = actual.start[actual.offsets[link] : actual.offsets[link + 1]]
    recovery_index, retry_count = -1, 0
    for row in reversed(range(*silent.offsets[link : link + 2])):
        start, end = silent.start.item(row), silent.end.item(row)
        if recovery_index != (index := int(actual_starts.searchsorted(end))):
            recovery_index, retry_count = index, max(MIN_RETRIES, parameters.max_retries)
        timeout = max(1, 2 * (silent.delay.item(row) + parameters.margin))
        if start < (last := end - retry_count * timeout):
            yield row, start, last
        retry_count = max(0, retry_count - -((start - end) // timeout))


def list_cancelling_outages(
    plan: Plan, actual: ContactTable, run_config: RunConfig
) -> list[CancellingOutage]:
    """`plan` and `actual` lack the waits that `run_config` adds to each delay."""
    for crash in run_config.crashes:
        links = np.flatnonzero(plan.link_destination == crash.node).tolist()
        downtime = LinkFault(links, crash.time, crash.time + crash.downtime, outage=True)
        actual = apply_fault(actual, downtime)
    silent = find_passes(subtract_contacts(plan.contacts, actual))
    waits = run_config.plan.contacts.delay - plan.contacts.delay
    outages = []
    for link in np.unique(silent.link).tolist():
        node, peer = plan.link_source.item(link), plan.link_destination.item(link)
        # A block that starts this much earlier ends in the outage.
        wait = int(waits[plan.contacts.link == link].max())
        # Without its reports, an incomplete block of the opposite direction is cancelled too.
        has_loss = actual.loss[np.isin(actual.link, plan.find_links(peer, node))].any()
        for row, start, end in _find_exhausting_windows(
            plan, run_config.settings, silent, actual, link
        ):
            outages.append(CancellingOutage(node, peer, start - wait, end))
            if has_loss:
                outages.append(CancellingOutage(peer, node, start - silent.delay.item(row), end))
    return outages
