"""A one-line description of a plan."""

from lighttime.plan.model import Plan
from lighttime.plan.units import describe_duration, describe_size, format_count


def describe_plan(plan: Plan) -> str:
    submission_count = sum(flow.count_submissions(plan.end) for flow in plan.flows)
    byte_count = sum(flow.count_bytes(plan.end) for flow in plan.flows)
    backlog_size = sum(flow.count_bytes(plan.end) for flow in plan.flows if flow.is_backlog)
    return (
        f"{format_count(len(plan.nodes), 'node')}, "
        f"{format_count(len(plan.contacts.start), 'contact')} over {describe_duration(plan.end)}, "
        f"{format_count(len(plan.flows), 'flow')} offering "
        f"{format_count(submission_count, 'bundle')} ({describe_size(byte_count)})"
        + (f", of which {describe_size(backlog_size)} is backlog" if backlog_size else "")
    )
