"""Detects hops whose timers are shorter than the round trip and cause duplicate data."""

from dataclasses import dataclass
from typing import Final

from lighttime.analysis.finished_run import FinishedRun
from lighttime.ledger import schema
from lighttime.plan.model import ContactTable
from lighttime.protocol.ltp.parameters import HopParameters

_MIN_SPURIOUS_FRACTION: Final = 0.1  # of a link's sent bytes


@dataclass(frozen=True)
class TimerStorm:
    link: int
    assumed_round_trip: int
    actual_round_trip: int  # without waits for a return contact
    custody_timeout: int | None  # None under the `plan` policy
    timeout_count: int


def _compute_round_trip(run: FinishedRun, table: ContactTable, node: int, peer: int) -> int:
    """Return the sum of the greatest delays of the hop's two directions."""
    return sum(
        int(table.delay[run.find_contacts(table, hop, 0, run.end_time)].max(initial=0))
        for hop in ((node, peer), (peer, node))
    )


def find_timer_storms(run: FinishedRun) -> dict[tuple[int, int], TimerStorm]:
    """Return the storm of each affected (node, peer), by descending spurious bytes."""
    plan, links = run.plan, run.summary.links
    storms: dict[tuple[int, int], TimerStorm] = {}
    for link in sorted(range(len(links)), key=lambda link: -links[link].spurious_bytes):
        if links[link].spurious_bytes <= _MIN_SPURIOUS_FRACTION * links[link].sent_bytes:
            continue
        node, peer = int(plan.link_source[link]), int(plan.link_destination[link])
        hop = HopParameters(plan, run.run_config.settings, node, peer)
        actual = _compute_round_trip(run, run.run_config.actual, node, peer)
        if hop.has_fixed_timers:
            assumed, custody_timeout = hop.fixed_timeout - 2 * hop.margin, hop.fixed_custody_timeout
        else:
            assumed, custody_timeout = _compute_round_trip(run, plan.contacts, node, peer), None
            if actual <= assumed + 2 * hop.margin:
                continue
        timeouts = run.read_records(schema.TIMEOUT, node)
        if count := int(timeouts.resent[timeouts.peer == peer].sum()):
            storm = TimerStorm(link, assumed, actual, custody_timeout, count)
            storms.setdefault((node, peer), storm)
    return storms
