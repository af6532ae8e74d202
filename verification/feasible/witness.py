"""A witness: the schedule that proves a plan feasible. Times are in seconds."""

from typing import NamedTuple

Interval = tuple[float, float]


class Transfer(NamedTuple):
    """One submission on one hop. Each interval is exclusive time on a link.

    `data` is on the link to `receiver`: the whole submission, then each repair. `reports` are on
    the return link, one between each two of `data`. `signals` alternate between the return link and
    the forward link: the custody signal, then a query and another signal for each possible loss.
    Without `signals`, `sender` keeps its copy until the plan ends.
    """

    sender: str
    receiver: str
    data: list[Interval]
    reports: list[Interval]
    signals: list[Interval]


# The path of each submission, by flow index and sequence number.
Witness = dict[tuple[int, int], list[Transfer]]
