"""The passes in which a node ran out of data. Their volumes are only lower bounds of a capacity."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.model import ContactTable, FloatArray, Plan

_TOLERANCE: Final = 0.02  # of a node's traffic so far, for bundle headers and rounded volumes


def find_drained_passes(
    plan: Plan, passes: ContactTable, sizes: FloatArray, is_logged: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Return the `passes` by whose end their sender's `sizes` add up to all that it had to send.

    That is its own traffic or, as a relay, all traffic that does not come from its receivers. Flows
    that the logged volumes exceed do not describe the log, and mark no pass.
    """
    is_drained, senders = np.zeros_like(is_logged), plan.link_source[passes.link]
    totals = [flow.count_bytes(plan.end) for flow in plan.flows]
    for node in np.unique(senders[is_logged]).tolist():
        indexes = np.flatnonzero(is_logged & (senders == node))
        indexes = indexes[passes.end[indexes].argsort(kind="stable")]
        ends, receivers = passes.end[indexes], set(plan.link_destination[passes.link[indexes]])
        sent = sizes[indexes].cumsum()[ends.searchsorted(ends, "right") - 1]
        relayed = [
            (flow, total)
            for flow, total in zip(plan.flows, totals, strict=True)
            if flow.destination.node != node and flow.source.node not in receivers
        ]
        for items in [item for item in relayed if item[0].source.node == node], relayed:
            if not 0 < sent[-1] <= (1 + _TOLERANCE) * sum(total for _, total in items):
                continue
            flows = [flow for flow, _ in items]
            if 2 * sent[-1] < sum(flow.count_bytes(ends.item(-1)) for flow in flows):
                break  # the link was the limit
            offered = np.array(
                [sum(flow.count_bytes(end) for flow in flows) for end in ends.tolist()]
            )
            if (sent <= (1 + _TOLERANCE) * offered).all():
                is_drained[indexes] = sent >= (1 - _TOLERANCE) * offered
                break
    return is_drained
