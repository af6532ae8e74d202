"""The lifetimes that applications give ION's bundles. ION chooses a route by the lifetime."""

import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.plan.model import Flow, IntArray


def compute_lifetime_seconds(flow: Flow, sequence_numbers: IntArray) -> IntArray:
    """Return each submission's lifetime, less the age of a backlog row, and at least 1."""
    ages = np.maximum(0, -flow.get_times(sequence_numbers))
    return np.maximum(1, -((ages - flow.get_lifetimes(sequence_numbers)) // SECOND))


def format_lifetimes(flow: Flow) -> str:
    """Return a line per submission, or "" if `flow.lifetime` applies to all."""
    if not flow.submissions or (flow.min_lifetime == flow.lifetime and not flow.is_backlog):
        return ""
    seconds = compute_lifetime_seconds(flow, np.arange(len(flow.submissions.times)))
    return "".join(f"{value}\n" for value in seconds.tolist())
