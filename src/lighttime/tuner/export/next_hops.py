"""The neighbors through which a node can reach a destination, at any time."""

from collections import defaultdict, deque

import numpy as np

from lighttime.plan.model import Plan


def find_next_hops(plan: Plan) -> dict[tuple[int, int], list[int]]:
    """Return, by node and destination, the neighbors that lead there without a loop."""
    links = np.unique(plan.contacts.link)
    senders = defaultdict(set)
    for node, peer in np.column_stack((plan.link_source, plan.link_destination))[links].tolist():
        senders[peer].add(node)
    next_hops = {}
    for destination in {flow.destination.node for flow in plan.flows}:
        # The nodes that every path from a node to the destination visits, and the next hops.
        dominators, peers = {destination: {destination}}, defaultdict(set)
        pending = deque([destination])
        while pending:
            peer = pending.popleft()
            for node in senders[peer] - {destination}:
                peers[node].add(peer)
                common = dominators.get(node, dominators[peer]) & dominators[peer] | {node}
                if common != dominators.get(node):
                    dominators[node] = common
                    pending.append(node)
        for node, candidates in peers.items():
            next_hops[node, destination] = [
                peer for peer in candidates if node not in dominators[peer]
            ]
    return next_hops


def find_static_routes(plan: Plan) -> dict[tuple[int, int], int]:
    """Return the next hop by node and destination, where only one neighbor leads there."""
    return {key: peers[0] for key, peers in find_next_hops(plan).items() if len(peers) == 1}
