"""What limits cost on one sample, in delivery and in retransmissions.

`reference` is always the sample's outcome with generous lifetimes and storage. Limits are lists in
the order of `solvers.derived.list_limit_keys`.
"""

from typing import Final

from lighttime.tuner.outcome import Outcome
from lighttime.tuner.samples import Sample

MAX_REFUSAL_RATIO: Final = 1.02  # of a flow's refused submissions to those in `reference`
# Above this multiple of the worst latency, a lifetime cannot cause a reroute.
REROUTE_HEADROOM: Final = 1.4
# Above this multiple of the peak, a budget causes no back-pressure.
BACK_PRESSURE_HEADROOM: Final = 2.1

Outcomes = dict[Sample, Outcome]


def list_demands(outcomes: Outcomes) -> list[int]:
    """Return the largest use of each limit."""
    return list(map(max, zip(*(outcome.demands for outcome in outcomes.values()), strict=True)))


def list_neutral_limits(references: Outcomes) -> list[int]:
    """Return limits that are too large to affect the samples of `references`."""
    flow_count = len(next(iter(references.values())).max_latency)
    return [
        round(demand * (REROUTE_HEADROOM if index < flow_count else BACK_PRESSURE_HEADROOM))
        for index, demand in enumerate(list_demands(references))
    ]


def list_undelivered_flows(outcome: Outcome, reference: Outcome) -> list[int]:
    """Return the flows that lose accepted submissions, or have more refused than in `reference`."""
    return [
        flow
        for flow, count in enumerate(outcome.undelivered_counts)
        if count
        > min(outcome.refused_counts[flow], MAX_REFUSAL_RATIO * reference.refused_counts[flow])
    ]


def list_resent_bytes(limits: list[int], outcome: Outcome, reference: Outcome) -> list[int]:
    """Return the bytes that each limit causes to be sent again.

    A short lifetime makes routing resend blocks; a small budget makes a node decline them.
    """
    declined = [
        max(0, size - reference_size)
        for size, reference_size in zip(
            outcome.declined_bytes, reference.declined_bytes, strict=True
        )
    ]
    rerouted = [
        outcome.retransmitted_bytes[flow] - reference.retransmitted_bytes[flow] - sum(declined)
        if limits[flow] < REROUTE_HEADROOM * latency
        else 0
        for flow, latency in enumerate(reference.max_latency)
    ]
    return rerouted + declined
