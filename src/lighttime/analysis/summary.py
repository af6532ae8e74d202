"""The content of `summary.json`. Counts are submissions and their payload bytes."""

from collections import Counter
from pathlib import Path
from typing import Final, Literal

import msgspec

from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import replace_file, sync_path
from lighttime.plan.units import describe_duration, describe_size, format_count

SUMMARY_FILE_NAME: Final = "summary.json"
Promise = Literal["delivery", "custody", "storage", "priority", "link"]
PROMISES: Final[tuple[Promise, ...]] = ("delivery", "custody", "storage", "priority", "link")
MAX_DELAY_ERROR: Final = 0.01
EXIT_AUDIT_FAILED: Final = 1
EXIT_UNDELIVERED: Final = 3


class Outcomes(msgspec.Struct, omit_defaults=True):
    """offered = refused + accepted, and accepted is the sum of the remaining fields."""

    offered: int
    refused: int
    accepted: int
    delivered: int
    expired: int  # the expiry report arrived
    report_pending: int
    held: int
    lost: int
    green_missing: int = 0  # best-effort bytes that delivered submissions lacked; 0 in counts

    def subtract_green_missing(self, size: int) -> None:
        """Move `size` best-effort bytes from `delivered` to `green_missing`."""
        self.delivered -= size
        self.green_missing += size


class PromiseResult(msgspec.Struct):
    checked: int = 0
    violations: int = 0


class Violation(msgspec.Struct):
    """All failures of one check. Missing evidence counts against all five promises."""

    promise: Promise | Literal["evidence"]
    check: str
    description: str
    count: int
    examples: list[str]


class Airtime(msgspec.Struct):
    """Seconds of transmitter time. The categories are disjoint."""

    useful: float  # first transmissions
    repair: float  # retransmitted data that the receiver lacked
    spurious: float  # data that the receiver already had
    refused: float  # bundles that the receiver then refused
    control: float
    idle: float


class LinkSummary(msgspec.Struct):
    source: str
    destination: str
    link_type: str
    capacity_bytes: int
    sent_bytes: int  # includes `retransmitted_bytes` and `control_bytes`
    retransmitted_bytes: int
    control_bytes: int
    spurious_bytes: int
    refused_bytes: int
    airtime_s: Airtime


class NodeSummary(msgspec.Struct):
    name: str
    storage_bytes: int | None  # None is unlimited
    peak_storage_bytes: int
    restarts: int  # includes `unscripted_restarts`
    unscripted_restarts: int
    final_storage_bytes: int  # copies and reservations at the end of the run
    repaired_payloads: int = 0  # stored payloads that failed verification and were restored


class Restart(msgspec.Struct):
    node: str
    plan_time_s: float
    scripted: bool


class FlowSummary(msgspec.Struct):
    """A flow, a class of listed submissions, or the client submissions from one node to another."""

    name: str
    stream: int  # the first of `streams`
    bundles: Outcomes
    bytes: Outcomes
    max_latency_s: float | None  # None if nothing was delivered
    latency: "Distribution | None" = None  # seconds
    late: int = 0  # submissions delivered after their deadline
    streams: list[int] = []

    def __post_init__(self) -> None:
        self.streams = self.streams or [self.stream]


class Undelivered(msgspec.Struct):
    """Submissions that share an outcome, a cause and a custodian."""

    outcome: str  # a field of `Outcomes`
    cause: str  # a key of `CAUSE_DESCRIPTIONS`
    node: str  # the custodian; the source for refused and lost submissions
    next_hop: str | None
    bundles: int
    bytes: int
    example: str  # one of the submissions, as FLOW:SEQUENCE


_PAYLOAD_CHECKS: Final = ("delivery.corrupt", "delivery.regenerated")

CAUSE_DESCRIPTIONS: Final = {
    "no_route": "waiting for a route",
    "queued": "queued for a contact",
    "neighbor_full": "the next hop's storage was full",
    "unconfirmed": "sent, with no custody signal",
    "at_destination": "waiting for fragments or for the application",
    "handed_over": "not acknowledged by the client",
    "source_full": "the source's storage was full",
    "source_down": "the source was down",
    "unaccounted": "no copy, delivery or expiry report in the ledger",
}


class Distribution(msgspec.Struct):
    """`max` is exact; the percentiles come from a histogram with buckets 1% wide."""

    count: int
    p50: float
    p90: float
    p99: float
    max: float


class WallDelayError(msgspec.Struct):
    """The difference between a paced run's wall-clock delays and the scaled link delays."""

    absolute_s: Distribution | None  # all links, in wall seconds
    deep_space_relative: Distribution | None  # links with at least 1 minute of delay; 0.01 is 1%
    short_delay_relative: Distribution | None = None  # other links, relative to 1 minute
    relative: Distribution | None = None  # all links with a delay, relative to that delay


class Summary(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    scenario: str
    seed: int
    digest: str
    payload_mode: str
    # The time of the last outcome; `end_time_s` if some submission has none; the time that all
    # nodes had reached if `is_stopped`.
    plan_time_s: float
    end_time_s: float
    is_stopped: bool = False  # before the plan's end
    unoffered_bundles: int | None = None  # if `is_stopped`: the flows' submissions after the stop
    dropped_bundles: int = 0  # the flows' submissions that a change dropped; they are not offered
    dropped_bytes: int = 0
    wall_time_s: float = 0.0
    # By node, if any: every unscripted restart of its process, also those that changed nothing.
    process_restarts: dict[str, int] = {}
    record_count: int
    bundles: Outcomes
    bytes: Outcomes
    green_missing_bytes: int  # best-effort bytes that delivered submissions lacked
    promises: dict[Promise, PromiseResult]
    violations: list[Violation]
    undelivered: list[Undelivered]  # by descending bytes
    latency: dict[str, Distribution]  # seconds, by the name of each priority with a delivery
    mean_hops: float | None = None  # links crossed per delivered bundle
    revisited_bundles: int = 0  # submissions of which one node stored a bundle twice
    airtime_s: Airtime  # the sum over `links`
    wall_delay_error: WallDelayError | None
    restarts: list[Restart]
    flows: list[FlowSummary]  # the plan's flows in order, then client streams
    links: list[LinkSummary]  # in the plan's order
    nodes: list[NodeSummary]  # in the plan's order

    def __post_init__(self) -> None:
        # The audit and summaries without `bytes.green_missing` count whole submissions.
        self.bytes.subtract_green_missing(self.green_missing_bytes - self.bytes.green_missing)

    @property
    def has_evidence(self) -> bool:
        """Whether every ledger was readable. Otherwise no count describes the whole run."""
        return all(violation.promise != "evidence" for violation in self.violations)

    @property
    def late_count(self) -> int:
        return sum(flow.late for flow in self.flows)

    @property
    def has_passed(self) -> bool:
        """Whether the evidence is complete and all five promises held."""
        return not any(result.violations for result in self.promises.values())

    @property
    def is_fully_delivered(self) -> bool:
        """Whether every byte arrived, including best-effort ones and those after a stop."""
        is_fully_offered = not self.is_stopped or self.unoffered_bundles == 0
        has_all_bytes = self.bundles.delivered == self.bundles.offered
        has_all_bytes &= not self.green_missing_bytes
        return self.has_evidence and is_fully_offered and has_all_bytes

    @property
    def is_on_time(self) -> bool:
        """Whether every byte arrived, and by its deadline if it has one."""
        return self.is_fully_delivered and not self.late_count

    def get_exit_status(self, require_delivery: bool = False, require_on_time: bool = False) -> int:
        is_undelivered = require_delivery and not self.is_fully_delivered
        is_late = require_on_time and not self.is_on_time
        return choose_exit_status(self.has_passed, is_undelivered or is_late)


def choose_exit_status(has_passed: bool, lacks_required_delivery: bool) -> int:
    if not has_passed:
        return EXIT_AUDIT_FAILED
    return EXIT_UNDELIVERED if lacks_required_delivery else 0


def _describe_wall_delay_error(error: WallDelayError) -> str:
    """State the measured error if it exceeds `MAX_DELAY_ERROR` of any link's delay.

    The ratio is stated only for deep-space links: a millisecond is many times a local delay.
    """
    worst, deep_space = error.relative or error.deep_space_relative, error.deep_space_relative
    scaled = (deep_space, error.short_delay_relative)
    is_lagging = any(item and item.max > MAX_DELAY_ERROR for item in scaled)
    if not error.absolute_s or not (is_lagging or (worst and worst.max > MAX_DELAY_ERROR)):
        return ""
    text = f"{error.absolute_s.max * 1000:,.1f} ms"
    if deep_space and deep_space.max > MAX_DELAY_ERROR:
        share = f"{deep_space.max:,.1%} of the link delay, which exceeds {MAX_DELAY_ERROR:.0%}"
        text = f"{share}, and by up to {text}"
    elif worst and worst.max > MAX_DELAY_ERROR:
        text += f", which exceeds {MAX_DELAY_ERROR:.0%} of the link delay only on short links"
    text = f"On the wall clock, delays were off by up to {text}"
    return f"{text}; lower --speed or the load." if is_lagging else f"{text}."


def _describe_stop(summary: Summary) -> str:
    text = f"The run was stopped at {describe_duration(summary.plan_time_s * SECOND)}"
    if count := summary.unoffered_bundles:
        return f"{text}; NOT offered: {format_count(count, 'planned bundle')}."
    return f"{text}, before the end of its plan."


def _count_unscripted_restarts(summary: Summary) -> int:
    """A ledger has one restart for all kills between two commits, such as those in one downtime."""
    counts = Counter(restart.node for restart in summary.restarts if not restart.scripted)
    return sum(max(count, summary.process_restarts.get(node, 0)) for node, count in counts.items())


def list_caveats(summary: Summary) -> list[str]:
    """Return sentences on what qualifies a run's result, including the influence of its hosts."""
    caveats = [_describe_stop(summary)] if summary.is_stopped else []
    if count := summary.dropped_bundles:
        caveats.append(
            f"NOT offered, because a change dropped them: {format_count(count, 'planned bundle')} "
            f"({describe_size(summary.dropped_bytes)})."
        )
    if late_count := summary.late_count:
        caveats.append(f"{format_count(late_count, 'bundle')} arrived after the deadline.")
    if any(
        group.outcome == "held"
        and group.cause in ("at_destination", "handed_over")
        and group.example.startswith("client/")
        for group in summary.undelivered
    ):
        caveats.append("`lighttime recv` or `extract` saves the bundles that no client took.")
    link = max(summary.links, key=lambda item: item.spurious_bytes, default=None)
    if link and link.spurious_bytes > max(link.sent_bytes / 10, summary.bytes.offered / 100):
        caveats.append(
            f"{link.spurious_bytes / link.sent_bytes:.0%} of what {link.source}->"
            f"{link.destination} sent had already arrived; see `lighttime report`."
        )
    if summary.wall_delay_error and (text := _describe_wall_delay_error(summary.wall_delay_error)):
        caveats.append(text)
    if restart_count := _count_unscripted_restarts(summary):
        restarts = format_count(restart_count, "unscripted restart")
        caveats.append(f"{restarts} may have changed the result.")
    if names := [node.name for node in summary.nodes if node.repaired_payloads]:
        caveats.append(
            f"Damaged payloads were repaired at {', '.join(names)}; check the host's disk."
        )
    return caveats


def format_verdict(summary: Summary) -> str:
    return " ".join([_format_result(summary), *list_caveats(summary)])


def _format_result(summary: Summary) -> str:
    broken = dict.fromkeys(violation.promise for violation in summary.violations)
    if summary.has_passed:
        verdict = "Audit passed: all five promises held."
    elif not summary.has_evidence:
        return (
            "AUDIT FAILED: the evidence is incomplete. The counts cover only the readable "
            "records, so what the run delivered is unknown."
        )
    else:
        verdict = f"AUDIT FAILED: broken promises: {', '.join(broken)}."
    bundles, sizes = summary.bundles, summary.bytes
    if not bundles.offered:
        return f"{verdict} No traffic was offered."
    if any(item.check in _PAYLOAD_CHECKS for item in summary.violations):
        verdict += " Payload bytes were wrong or missing."
        if bundles.delivered == bundles.offered:
            return verdict
    if summary.is_fully_delivered:
        return f"{verdict} Every {'offered ' * bool(summary.dropped_bundles)}byte was delivered."
    details = []
    if count := bundles.offered - bundles.delivered:
        details.append(f"{count:,} of {format_count(bundles.offered, 'bundle')}")
    if size := sizes.green_missing:
        details.append(f"{describe_size(size)} of best-effort data in delivered bundles")
    if not details:
        return f"{verdict} Delivered until the stop: {format_count(bundles.offered, 'bundle')}."
    return (
        f"{verdict} NOT delivered: {describe_size(sizes.offered - sizes.delivered)} of "
        f"{describe_size(sizes.offered)} ({', and '.join(details)})."
    )


def write_summary(summary: Summary, run_directory: Path) -> None:
    """Replace the run's `summary.json` atomically."""
    with replace_file(run_directory / SUMMARY_FILE_NAME) as temporary_path:
        temporary_path.write_bytes(msgspec.json.format(msgspec.json.encode(summary)) + b"\n")
    sync_path(run_directory)


def read_summary(run_directory: Path) -> Summary:
    path = run_directory / SUMMARY_FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=Summary)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{path}: cannot read the run's summary: {error}") from error
