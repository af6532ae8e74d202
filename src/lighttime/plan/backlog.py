"""Backlog flows: submissions that are in a node's custody at plan time 0 (journal/backlog.md)."""

from msgspec import structs

from lighttime.plan.model import Endpoint, Flow


def convert_to_backlog(flow: Flow, node: int) -> Flow:
    """Return the listed `flow`, whose times are at most 0, as a backlog in custody at `node`."""
    return structs.replace(
        flow,
        source=Endpoint(node, flow.source.service),
        original_source=flow.bundle_source,
        start=0,
        end=flow.count_submissions(flow.end),
        interval=1,
    )
