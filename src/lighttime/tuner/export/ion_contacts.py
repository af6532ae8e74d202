"""The contacts that ION gets, and the last seconds of each, in which it must start no bundle.

If the next bundle exceeds the rate times the contact's remaining whole seconds, `bpclm` of ION
4.2.0 reforwards it. The route search books a later contact of the same neighbor, without a refund,
and returns the bundle to the head of the queue. That repeats up to 20 times, after which the bundle
is never routed again. A closure prevents it: `bpclm` waits if the contact's confidence is below 1.

A closure also keeps a bundle out of an LTP block that would have to wait for the hop's next pass,
if another neighbor could take the bundle.
"""

import math
from itertools import groupby, zip_longest
from typing import Final, NamedTuple

import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.plan.cursor import compute_volume
from lighttime.plan.model import ContactTable, Plan
from lighttime.scenario.contact_list import Contact, list_table_contacts
from lighttime.scenario.formats.export import merge_adjacent_contacts, reduce_for_flight_software
from lighttime.scenario.formats.ion import split_contacts
from lighttime.scenario.intervals import remove_windows
from lighttime.tuner.export.bundles import BundleMix
from lighttime.tuner.export.next_hops import find_next_hops

_HANDOVER_SECONDS: Final = 2  # ION's pacing runs 1 s ahead, and a block aggregates for 1 s


class Closure(NamedTuple):
    """From `time` to the end of `contact`, the hop from `node` to `peer` starts no bundle."""

    node: int
    peer: int
    time: int
    contact: Contact
    byte_rate: int  # differs from the next contact's, because only a rate change wakes `bpclm`


def list_ion_contacts(plan: Plan) -> list[Contact]:
    """Return the contacts of `contacts.ionrc`, sorted by hop and start."""
    contacts = reduce_for_flight_software(list_table_contacts(plan, plan.contacts), plan.nodes, [])
    parts = split_contacts(merge_adjacent_contacts(contacts).list_contacts())
    return sorted(part for part, *_ in parts)


def list_closures(plan: Plan, bundles: BundleMix) -> list[Closure]:
    """Return a closure for each contact that has a successor and a bundle of over 1 s.

    Where a node has several next hops, the last contact of each pass has one too.
    A flow may use any hop that neither leaves its destination nor enters its source, if a contact
    of the hop has the volume for the bundle.
    """
    indexes = {str(node.number): index for index, node in enumerate(plan.nodes)}
    endpoints = np.array([(flow.source.node, flow.destination.node) for flow in plan.flows])
    sources, destinations = endpoints[bundles.flow_indexes].T
    optional_hops = {
        (node, peer)
        for (node, _), peers in find_next_hops(plan).items()
        for peer in peers
        if len(peers) > 1
    }
    closures = []
    for hop, group in groupby(list_ion_contacts(plan), lambda item: item[:2]):
        node, peer, contacts = indexes[hop[0]], indexes[hop[1]], list(group)
        max_volume = max(compute_volume(item.end - item.start, item.rate) for item in contacts)
        is_usable = (destinations != node) & (sources != peer) & (bundles.sizes <= max_volume)
        size = int(bundles.sizes[is_usable].max(initial=0))
        for contact, successor in zip_longest(contacts, contacts[1:]):
            byte_rate = max(1, contact.rate // 8)
            seconds = math.ceil(size / byte_rate)  # the loop can start 1 s after that closure
            ends_pass = not successor or successor.start > contact.end
            if size and ends_pass and (node, peer) in optional_hops:
                seconds += _HANDOVER_SECONDS
            elif seconds <= 1 or not successor:
                continue
            byte_rate += bool(successor and byte_rate == max(1, successor.rate // 8))
            time = contact.end - seconds * SECOND
            closures.append(Closure(node, peer, time, contact, byte_rate))
    return closures


def format_closures(closures: list[Closure], node_number: int) -> str:
    """Return a node's `closures.txt`."""
    return "".join(
        f"{time // SECOND} {contact.end // SECOND} {contact.start // SECOND} "
        f"{contact.source} {contact.destination} {byte_rate}\n"
        for _, _, time, contact, byte_rate in sorted(closures, key=lambda item: item.time)
        if contact.source == str(node_number)
    )


def remove_closures(plan: Plan, closures: list[Closure], table: ContactTable) -> ContactTable:
    windows = sorted(
        (link, max(closure.time, closure.contact.start), closure.contact.end)
        for closure in closures
        for link in plan.find_links(closure.node, closure.peer)
    )
    links, start, end = np.array(windows, np.int64).reshape(-1, 3).T
    return remove_windows(table, links.searchsorted(np.arange(len(table.offsets))), start, end)
