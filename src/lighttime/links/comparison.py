"""What a program delivered, beside replays of the tuner's model of it."""

from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
import polars as pl

from lighttime.ledger.schema import DELIVER, FORWARD, TRANSMIT
from lighttime.links.audit import summarize_series
from lighttime.links.summary import Comparison, Deliveries, LinksSummary
from lighttime.links.traffic import Arrivals
from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import NEVER, PRIORITY_NAMES, SECOND
from lighttime.plan.model import IntArray
from lighttime.plan.submissions import SubmissionIndex
from lighttime.replay.cancellations import CancelledSubmissions
from lighttime.replay.meter import select_records, stack_rows
from lighttime.replay.simulation import DRAIN_INTERVAL, ReplayLimits, stream_replay
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import RunConfig
from lighttime.tuner.export.ports import Program
from lighttime.tuner.export.restrictions import restrict_scenario
from lighttime.tuner.search.targets import TARGET_MODELS, build_target_config

SUBMISSIONS_NAME: Final = "submissions.parquet"


class _Result(NamedTuple):
    delivery_times: IntArray  # in order of flow and sequence number; NEVER if undelivered
    sent_bytes: list[int]  # per link


def _replay_model(run_config: RunConfig, counts: IntArray, end: int) -> _Result:
    """Return the result at `end`, by which flow `i` has `counts[i]` submissions."""
    delivery_times, offsets = np.full(counts.sum(), NEVER), counts.cumsum() - counts
    sent_bytes = np.zeros_like(run_config.plan.link_source)
    cancelled = CancelledSubmissions(run_config)

    def add_rows(ledgers: list[bytes]) -> int:
        rows, nodes = stack_rows(ledgers)
        is_before_end = rows[:, 0] < end
        rows, nodes = rows[is_before_end], nodes[is_before_end]
        bursts, ranges = select_records(rows, nodes, TRANSMIT), select_records(rows, nodes, DELIVER)
        cancelled.add_transfers(select_records(rows, nodes, FORWARD))
        np.add.at(sent_bytes, bursts["link"], bursts["size"])
        index, numbers = expand_counts(ranges["count"] * (ranges["stream"] < len(counts)))
        numbers = numbers + ranges["first"][index] + offsets[ranges["stream"][index]]
        delivery_times[numbers] = ranges["time"][index]
        return 0

    stream_replay(run_config, ReplayLimits(), add_rows, DRAIN_INTERVAL)
    cancelled.simulate_sessions()
    delivery_times[cancelled.contains(*expand_counts(counts))] = NEVER
    return _Result(delivery_times, sent_bytes.tolist())


def compare_with_model(
    scenario: Scenario,
    program: Program,
    summary: LinksSummary,
    arrivals: Arrivals,
    output_directory: Path,
) -> Comparison:
    """Also write each submission's latencies to `output_directory`."""
    flows, end = scenario.plan.flows, arrivals.end
    counts = np.array([flow.count_submissions(end) for flow in flows])
    flow_indexes, sequence_numbers = expand_counts(counts)
    submissions = SubmissionIndex(flows).find_submissions(flow_indexes, sequence_numbers)
    priorities = np.array([flow.priority for flow in flows]).repeat(counts)
    restricted = restrict_scenario(scenario, TARGET_MODELS[program].has_priorities)
    modeled = build_target_config(restricted, restricted.settings, program)
    unmodeled = build_run_config(restricted, payload_mode="virtual")
    results = {
        "measured": _Result(arrivals.times, [link.sent_bytes for link in summary.links]),
        "predicted": _replay_model(modeled, counts, end),
        "predicted_without_waits": _replay_model(unmodeled, counts, end),
    }
    columns = [
        pl.Series("flow", [flow.name for flow in flows]).gather(flow_indexes),
        pl.Series("sequence", sequence_numbers),
        pl.Series("created_s", submissions.time / SECOND),
    ]
    deliveries = {}
    for name, (times, sent_bytes) in results.items():
        is_delivered = times < NEVER
        latencies = np.where(is_delivered, times - submissions.time, np.nan)
        columns.append(pl.Series(f"{name}_s", latencies / SECOND, nan_to_null=True))
        distributions = summarize_series(priorities[is_delivered], latencies[is_delivered], SECOND)
        by_name = {PRIORITY_NAMES[priority]: item for priority, item in distributions.items()}
        deliveries[name] = Deliveries(by_name, sent_bytes)
    pl.DataFrame(columns).write_parquet(output_directory / SUBMISSIONS_NAME)
    is_late = (arrivals.times < NEVER) & (arrivals.times - submissions.time > submissions.deadline)
    return Comparison(
        program=program,
        offered=len(flow_indexes),
        late=int(is_late.sum()),
        unexpected_files=arrivals.unexpected_file_count,
        max_submission_lag_s=arrivals.max_submission_lag / SECOND,
        **deliveries,
    )
