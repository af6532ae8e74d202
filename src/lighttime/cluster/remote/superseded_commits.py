"""A host whose epoch is superseded shows its confirmed frames to the hosts that continue."""

import contextlib
import threading
from typing import Final

from lighttime.cluster.launch.rollback_checks import compare_with_later_epoch
from lighttime.cluster.local.inventory import read_commit_extents
from lighttime.cluster.placement.layout import Assignment
from lighttime.cluster.remote.voting_host import VotingHost
from lighttime.plan.errors import InputError

_RETRY_DELAYS_S: Final = [1] * 10 + [5] * 10 + [30] * 10  # the launcher asks again before the audit


def report_lost_commits(
    host: VotingHost, assignment: Assignment, key: bytes, closed: threading.Event
) -> None:
    """Return once the next epoch has replicas of all nodes, or has given `host` an assignment."""
    layout = assignment.layout
    if not layout.has_voters() or layout.is_forced:
        return
    name, pending_nodes = layout.get_host_name(assignment.host), set(range(len(layout.node_names)))
    # RuntimeError is that of a thread pool in an exiting interpreter.
    with contextlib.suppress(OSError, InputError, RuntimeError):
        known = host.get_known_layout() or layout
        if known.is_failover_of(layout) and name in {entry.name for entry in known.hosts}:
            return  # its proposer has compared this host
        own = read_commit_extents(host.state, layout.epoch)
        for delay in _RETRY_DELAYS_S:
            if host.state.read_assignment() != assignment:
                return
            entries = [*layout.list_copy_holders(), *(host.get_known_layout() or layout).hosts]
            # A host at another address may have `name`, and the only replicas of the next epoch.
            own_address = layout.get_address(assignment.host)
            others = {e.name: e for e in entries if (e.address, e.port) != own_address}
            pending_nodes -= compare_with_later_epoch(layout, name, own, [*others.values()], key)
            if not pending_nodes or closed.wait(delay):
                return
