"""Proposes changes that may remove a run's failures. Only a replay shows whether they do."""

from collections.abc import Callable, Iterable, Iterator
from typing import Final

from lighttime.analysis.explain.causes import diagnose_run
from lighttime.analysis.explain.diagnosis import FailureClassifier
from lighttime.analysis.explain.failure import Diagnosis, Failure
from lighttime.analysis.explain.losses import get_max_loss_rate
from lighttime.analysis.explain.storage_advice import list_main_next_hops
from lighttime.analysis.explain.timers import find_timer_storms
from lighttime.analysis.finished_run import FinishedRun
from lighttime.emulator.loss import REFERENCE_SEGMENT_SIZE
from lighttime.plan.constants import HOUR, MINUTE, UNLIMITED
from lighttime.plan.units import format_duration, format_size
from lighttime.scenario.changes import Change

_FACTORS: Final = (2, 8)
_LIFETIME_FACTORS: Final = (2, 4)
_TARGET_BLOCK_LOSS: Final = 0.05
_MAX_LISTED_NAMES: Final = 3
_CAPACITY_FAILURES: Final = (
    Failure.RELAY_OVERFLOW,
    Failure.SOURCE_FULL,
    Failure.SHORT_CONTACT,
    Failure.SHORTFALL,
    Failure.NO_CAPACITY,
    Failure.SEGMENT_LOSS,
)
_Hop = tuple[int, int]


def join_names(names: Iterable[str]) -> str:
    unique = list(dict.fromkeys(names))
    omitted_count = len(unique) - _MAX_LISTED_NAMES
    return ", ".join(unique[:_MAX_LISTED_NAMES]) + f" and {omitted_count} more" * (
        omitted_count > 0
    )


def _format_minutes(duration: int) -> str:
    """Return the first whole number of minutes above `duration`."""
    return format_duration((duration // MINUTE + 1) * MINUTE)


def _assign_values(values: dict[str, str], group: str) -> Iterator[Change]:
    if assignments := tuple(f"{key}={value}" for key, value in values.items()):
        yield Change(f"set {join_names(assignments)}", assignments, group)


def _list_lifetime_changes(classifier: FailureClassifier) -> Iterator[Change]:
    run = classifier.run
    expiring, unreleased = {}, {}
    for stream, flow in enumerate(run.plan.flows):
        counts, key = run.flow_summaries[stream].bundles, f"flows.{flow.class_name}.lifetime"
        if counts.expired or counts.report_pending:
            expiring[key] = flow.lifetime
        peers = list_main_next_hops(run, flow.source.node) if counts.refused else []
        if peers and not classifier.routes.has_return_route(flow.source.node, peers[0]):
            unreleased[key] = flow.lifetime  # the source keeps each bundle until it expires

    def assign_lifetimes(
        lifetimes: dict[str, int], scale: Callable[[int], int]
    ) -> Iterator[Change]:
        values = {key: format_duration(scale(value)) for key, value in lifetimes.items()}
        return _assign_values(values, "lifetime")

    for factor in _LIFETIME_FACTORS:
        if factor * min(expiring.values(), default=0) < run.plan.end:
            yield from assign_lifetimes(expiring, factor.__mul__)
    yield from assign_lifetimes(expiring, lambda _: (run.plan.end // HOUR + 1) * HOUR)
    for factor in _FACTORS:
        yield from assign_lifetimes(unreleased, factor.__rfloordiv__)


def _list_storage_changes(run: FinishedRun, diagnoses: list[Diagnosis]) -> Iterator[Change]:
    sources = {group.node for group in run.summary.undelivered if group.cause == "source_full"}
    relays = {
        run.get_name(item.node) for item in diagnoses if item.failure == Failure.RELAY_OVERFLOW
    }
    for group, names in (("relay storage", relays), ("source storage", sources - relays)):
        nodes = [node for node in run.plan.nodes if node.name in names]
        for factor in _FACTORS:
            sizes = {node.name: min(UNLIMITED, factor * node.storage_bytes) for node in nodes}
            values = {f"nodes.{name}.storage": format_size(size) for name, size in sizes.items()}
            yield from _assign_values(values, group)


def _list_strategy_changes(run: FinishedRun) -> Iterator[Change]:
    """Avoiding a silent neighbor takes both defaults: `plan` timers detect it for the router."""
    settings = run.run_config.settings
    if settings.routing.algorithm != "balanced" and settings.timers.policy != "plan":
        yield from _assign_values(
            {"routing.algorithm": "balanced", "timers.policy": "plan"}, "strategy"
        )
    if "forecast" in run.run_config.routing_tables:  # `sabr` holds no bundle for a later quota
        yield from _assign_values({"routing.algorithm": "sabr"}, "strategy")


def _list_timer_changes(classifier: FailureClassifier) -> Iterator[Change]:
    values = {}
    for hop, storm in classifier.storms.items():
        excess = storm.actual_round_trip - storm.assumed_round_trip
        # The receiver's report timers are those of the return direction.
        for direction in (hop, hop[::-1]):
            if not classifier.run.plan.find_links(*direction):
                continue
            key = f"hops.{classifier.run.format_hop(*direction)}"
            if storm.custody_timeout is None:
                values[f"{key}.margin"] = _format_minutes(excess // 2)
                continue
            if excess > 0:
                values[f"{key}.round_trip"] = _format_minutes(storm.actual_round_trip)
            timeout = 3 * max(storm.actual_round_trip, storm.custody_timeout)
            values[f"{key}.custody_timeout"] = _format_minutes(timeout)
    return _assign_values(values, "timers")


def _list_loss_changes(classifier: FailureClassifier, hops: list[_Hop]) -> Iterator[Change]:
    run = classifier.run
    settings = run.run_config.settings
    sizes, repetitions = {}, {}
    for hop in hops:
        if not 0 < (loss := get_max_loss_rate(run, *hop)) < 1:
            continue
        key = f"hops.{run.format_hop(*hop)}"
        segment_count = max(1, round(_TARGET_BLOCK_LOSS / loss))
        sizes[f"{key}.block_size"] = segment_count * REFERENCE_SEGMENT_SIZE
        if not classifier.routes.has_return_route(*hop):  # repeat each bundle once per contact
            rows = run.find_contacts(run.passes, hop, 0, run.plan.end)
            duration = int((run.passes.end[rows] - run.passes.start[rows]).max())
            repetitions["timers.policy"] = "fixed"
            repetitions[f"{key}.custody_timeout"] = format_duration(duration)
    bundle_size = min(settings.max_bundle_size, max(flow.max_size for flow in run.plan.flows))
    if sizes and min(sizes.values()) < bundle_size:  # a block takes a whole bundle
        sizes["max_bundle_size"] = min(sizes.values())
    elif settings.custody.partial_blocks:  # a loss delays only its own bundle
        sizes.clear()
    yield from _assign_values({key: format_size(size) for key, size in sizes.items()}, "blocks")
    yield from _assign_values(repetitions, "timers")


def _list_contact_changes(run: FinishedRun, hops: list[_Hop]) -> Iterator[Change]:
    if not hops:
        return
    names = join_names(run.format_hop(*hop) for hop in hops)
    links = tuple(link for hop in hops for link in run.plan.find_links(*hop))
    for factor in _FACTORS:
        description = f"multiply the rate of {names} by {factor}"
        yield Change(description, group="contacts", links=links, rate_increase=factor - 1)
    return_links = (link for hop in hops for link in run.plan.find_links(hop[1], hop[0]))
    links = tuple({*links, *return_links})
    description = f"make each pass of {names} twice as long"
    yield Change(description, group="contacts", links=links, pass_extension=1)


def _list_hops(run: FinishedRun, diagnoses: list[Diagnosis], *failures: Failure) -> list[_Hop]:
    """Return the hops on which `failures` occurred, or that lead on from their nodes."""
    hops = (
        (item.node, peer)
        for item in diagnoses
        if item.failure in failures
        for peer in ([item.peer] if item.peer >= 0 else _list_outbound_peers(run, item.node))
    )
    return list(dict.fromkeys(hops))


def _list_outbound_peers(run: FinishedRun, node: int) -> list[int]:
    links = run.plan.get_outbound_links(node)
    return list_main_next_hops(run, node) or run.plan.link_destination[links].tolist()


def is_improvable(run: FinishedRun) -> bool:
    """Return whether `run` has a failure that a replay of its flows would reproduce."""
    if not run.summary.has_passed or run.summary.is_stopped:
        return False
    counts = (run.flow_summaries[stream].bundles for stream in range(len(run.plan.flows)))
    has_losses = any(item.delivered < item.offered for item in counts)
    return has_losses or bool(run.plan.flows and find_timer_storms(run))


def list_candidate_changes(run: FinishedRun) -> list[Change]:
    classifier, groups = diagnose_run(run)
    # A replay has no clients.
    diagnoses = [
        group[0].diagnosis
        for group in groups
        if any(sample.bundle.stream < len(run.plan.flows) for sample in group)
    ]
    lossy_hops = _list_hops(run, diagnoses, Failure.SEGMENT_LOSS, Failure.RELAY_OVERFLOW)
    return [
        *_list_strategy_changes(run),
        *_list_timer_changes(classifier),
        *_list_lifetime_changes(classifier),
        *_list_storage_changes(run, diagnoses),
        *_list_loss_changes(classifier, lossy_hops),
        *_list_contact_changes(run, _list_hops(run, diagnoses, *_CAPACITY_FAILURES)),
    ]
