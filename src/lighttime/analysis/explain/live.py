"""The history so far, and the projected arrival, of a bundle in a run that has not ended."""

from collections.abc import Callable, Iterator, Mapping
from functools import cache, cached_property
from pathlib import Path
from typing import Final

import polars as pl

from lighttime.analysis.explain.bundle import (
    Explanation,
    build_explanation,
    describe_outcome,
    find_offer,
    find_outcome,
)
from lighttime.analysis.explain.route_choice import create_arrival_finder
from lighttime.analysis.explain.trace import Record, filter_records, parse_bundle_id, trace_bundle
from lighttime.analysis.metrics.outcomes import Outcome
from lighttime.analysis.recorded_run import RecordedRun
from lighttime.ledger import schema
from lighttime.ledger.columns import COLUMN_NAMES, convert_rows
from lighttime.ledger.reader import Ledger
from lighttime.plan.constants import NEVER
from lighttime.plan.errors import InputError
from lighttime.plan.units import describe_duration
from lighttime.scenario.pace import Pace
from lighttime.scenario.run_commands import read_run_commands
from lighttime.solvers.arrivals import FlowArrivals
from lighttime.store.errors import CorruptStoreError
from lighttime.store.ledger_archive import read_ledger_chunks

_READ_ATTEMPT_COUNT: Final = 5  # a read can overlap the node's switch to its other log file


class _StoredFrames(Mapping[int, pl.LazyFrame]):
    """The committed records of each node, read from its store on first use."""

    def __init__(self, directories: list[Path]) -> None:
        self._directories = directories
        self._get_frame = cache(self._read_frame)

    def _read_frame(self, node: int) -> pl.LazyFrame:
        directory = self._directories[node]
        if not directory.is_dir():
            raise InputError(
                f"{directory}: no such store. Before a run ends, `explain` needs its node "
                "processes on this machine"
            )
        for _ in range(_READ_ATTEMPT_COUNT):
            try:
                columns = convert_rows(b"".join(read_ledger_chunks(directory)))
                return pl.LazyFrame(dict(zip(COLUMN_NAMES, columns, strict=True)))
            except (CorruptStoreError, OSError) as error:
                message = str(error)
        raise InputError(message)

    def __getitem__(self, node: int) -> pl.LazyFrame:
        return self._get_frame(node)

    def __iter__(self) -> Iterator[int]:
        return iter(range(len(self)))

    def __len__(self) -> int:
        return len(self._directories)


class LiveRun(RecordedRun):
    """A run whose nodes have all reached the plan time `now`."""

    def __init__(
        self, directory: Path, now: int, get_store_directory: Callable[[str], Path]
    ) -> None:
        super().__init__(directory, now)
        self._store_directories = [get_store_directory(node.name) for node in self.plan.nodes]

    @cached_property
    def ledger(self) -> Ledger:
        return Ledger(_StoredFrames(self._store_directories))


def _forecast_submission(run: LiveRun, stream: int, sequence: int) -> list[Record]:
    """Return the records of a flow's submission that its source has not routed yet."""
    if stream >= len(run.plan.flows):
        return []
    flow = run.plan.flows[stream]
    if sequence >= flow.count_submissions(run.plan.end):
        return []
    time, size, lifetime = (
        flow.get_time(sequence),
        flow.get_size(sequence),
        flow.get_lifetime(sequence),
    )
    record = {"node": flow.source.node, "row": 0, "time": time, "stream": stream, "first": sequence}
    offer = {"created": time, "interval": 0, "size": size, "lifetime": lifetime}
    offer |= {"destination": flow.destination.node, "priority": flow.priority, "is_forecast": 1}
    return [
        record | offer | {"kind": schema.ACCEPT},
        record | {"kind": schema.STORE, "offset": 0, "peer": -1, "depth": 0},
    ]


def _project_fragments(run: LiveRun, records: list[Record], offer: Record) -> tuple[int, Record]:
    """Return the projected arrival of the last fragment, and the record of its newest copy."""
    arrivals = FlowArrivals(run.plan, run.run_config.settings)
    finder = create_arrival_finder(arrivals, run, offer["stream"])
    ordered = sorted(records, key=lambda record: record["time"])
    custodians = {store["offset"]: store["node"] for store in filter_records(ordered, schema.STORE)}
    states: dict[int, Record] = {}
    booked_arrivals: dict[int, int] = {}
    for record in filter_records(ordered, schema.STORE, schema.QUEUE, schema.FORWARD):
        if record["node"] == custodians[record["offset"]]:
            states[record["offset"]] = record
            if record["kind"] == schema.QUEUE:
                booked_arrivals[record["offset"]] = record["projected_arrival"] % NEVER

    def project_arrival(state: Record) -> int:
        node, destination = state["node"], offer["destination"]
        departure = state["time"]
        # The router's projection includes its backlog; the search adds any contact missed since.
        booked = booked_arrivals.get(state["offset"], 0)
        arrival = max(booked, finder.find_arrival(node, destination, departure))
        if state["kind"] != schema.FORWARD or arrival < run.end_time:
            arrival = max(arrival, finder.find_arrival(node, destination, run.end_time))
        return arrival

    last = max(states.values(), key=project_arrival)
    return project_arrival(last), last


def _describe_projection(run: LiveRun, offer: Record, arrival: int, state: Record) -> str:
    name, destination = run.get_name(state["node"]), run.get_name(offer["destination"])
    prefix = f"As of {run.format_time(run.end_time)},"
    if state["node"] == offer["destination"]:
        return f"{prefix} it has arrived at {destination} and waits for the application."
    text = f"{prefix} {name} has {'not routed it yet' if 'is_forecast' in offer else 'custody'}"
    if state["kind"] == schema.FORWARD:
        text += f" and has sent it to {run.get_name(state['peer'])}"
    if arrival > run.plan.end:
        return f"{text}. No planned route reaches {destination} before the plan ends."
    remaining = arrival - run.end_time
    text += (
        f". Projected arrival at {destination}: {run.format_time(arrival)}, in "
        f"{describe_duration(remaining)}"
    )
    if speed := run.run_config.speed:
        pace = Pace(speed, read_run_commands(run.directory)).segments[-1]
        suffix = " after the pause" if pace.is_paused else ""
        text += f" ({describe_duration(remaining / pace.speed)} of wall time{suffix})"
    if arrival > (expiry := offer["created"] + offer["lifetime"]):
        text += f". It expires before that, at {run.format_time(expiry)}"
    return f"{text}."


def explain_live_bundle(run: LiveRun, bundle_id: str, fragment: int | None = None) -> Explanation:
    """Like `explain_bundle`; the outcome of a bundle that has none yet is "in_transit"."""
    stream, sequence = parse_bundle_id(run, bundle_id)
    records = trace_bundle(run, stream, sequence)
    records = records or _forecast_submission(run, stream, sequence)
    if (offer := find_offer(run, records, sequence)) is None:
        raise InputError(
            f"the source has not recorded {bundle_id!r} as of {run.format_time(run.end_time)}"
        )
    outcome, last = find_outcome(records, offer)
    if outcome not in (Outcome.LOST, Outcome.HELD):
        conclusion, offset = describe_outcome(run, records, offer, outcome, last)
        result = Explanation(bundle_id, [], outcome.name.lower(), conclusion, None)
    else:
        arrival, state = _project_fragments(run, records, offer)
        conclusion, offset = _describe_projection(run, offer, arrival, state), state["offset"]
        projection = arrival if arrival <= run.plan.end else None
        result = Explanation(bundle_id, [], "in_transit", conclusion, None, projection)
    return build_explanation(run, result, records, offer, offset, fragment)
