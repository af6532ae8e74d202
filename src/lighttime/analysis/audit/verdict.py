"""Merges the results of all shards and partitions into the summary."""

from functools import partial

import numpy as np
from xxhash import xxh3_128_hexdigest

from lighttime.analysis.audit.evidence import Evidence, StageResult
from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.host_records import check_transit_losses
from lighttime.analysis.audit.input_buffers import check_input_buffers
from lighttime.analysis.audit.streams import format_stream
from lighttime.analysis.metrics.airtime import summarize_links
from lighttime.analysis.metrics.flows import summarize_flows
from lighttime.analysis.metrics.latency import summarize_latencies
from lighttime.analysis.metrics.outcomes import list_undelivered, sum_outcomes
from lighttime.analysis.metrics.paths import compute_mean_hops
from lighttime.analysis.metrics.wall_delay import summarize_wall_delay_errors
from lighttime.analysis.summary import NodeSummary, Restart, Summary
from lighttime.analysis.tables import Table, concatenate_tables, search_rows, sort_table
from lighttime.plan.constants import NEVER, SECOND, UNLIMITED
from lighttime.plan.model import IntArray, Plan
from lighttime.scenario.run_config import RunConfig


def _select_restarts(run_config: RunConfig, tables: Evidence, end_times: IntArray) -> Table:
    """Omit the recovery with which a node that is down at a stop lists its copies.

    A node that died before its first commit has no RESTART record, and was paced from time 0
    unless it was recomputed.
    """
    restarts = tables["restarts"]
    if run_config.speed is not None and not run_config.fast_forward:
        nodes = np.unique(tables["early_failures"].node)
        early_restarts = Table(node=nodes, time=np.zeros_like(nodes), scripted=np.zeros_like(nodes))
        restarts = concatenate_tables([restarts, early_restarts], ("node", "time", "scripted"))
    end = run_config.plan.end
    scheduled = {
        (crash.node, min(crash.time + crash.downtime, end)) for crash in run_config.crashes
    }
    pairs = zip(restarts.node.tolist(), restarts.time.tolist(), strict=True)
    is_scheduled = np.array([pair in scheduled for pair in pairs], np.bool_)
    is_at_stop = (restarts.scripted != 0) & (restarts.time == end_times[restarts.node])
    return sort_table(restarts[is_scheduled | ~is_at_stop], "time", "node")


def _check_crashes(
    run_config: RunConfig, restarts: Table, end_times: IntArray, findings: Findings
) -> None:
    """A node that is down at a stop restarts early, to list its copies."""
    rows = [(crash.node, crash.time, crash.time + crash.downtime) for crash in run_config.crashes]
    node, time, end = np.array(rows, np.int64).reshape(-1, 3).T.copy()
    restart = restarts[search_rows([restarts.node, restarts.time], [node, end])]
    is_valid = (time >= end_times[node]) | (restart.is_found & (restart.time >= time))
    findings.require("link.no_downtime", Table(node=node, time=time), is_valid)


def _summarize_nodes(
    plan: Plan, result: StageResult, tables: Evidence, restarts: Table
) -> list[NodeSummary]:
    nodes = sort_table(tables["nodes"], "node")
    restart_counts = np.bincount(restarts.node, minlength=len(nodes))
    unscripted_counts = np.bincount(restarts.node[restarts.scripted == 0], minlength=len(nodes))
    return [
        NodeSummary(
            name=node.name,
            storage_bytes=node.storage_bytes if node.storage_bytes < UNLIMITED else None,
            peak_storage_bytes=int(nodes.peak_storage[index]),
            restarts=int(restart_counts[index]),
            unscripted_restarts=int(unscripted_counts[index]),
            final_storage_bytes=int(nodes.final_storage[index]),
            repaired_payloads=result.repair_counts.get(index, 0),
        )
        for index, node in enumerate(plan.nodes)
    ]


def build_summary(run_config: RunConfig, result: StageResult, tables: Evidence) -> Summary:
    """`result` is that of all stages, and `tables` holds their small tables and metrics."""
    plan, tally = run_config.plan, result.tally
    findings = Findings(plan)
    check_transit_losses(result, findings)
    check_input_buffers(plan, tables, findings)
    end_times = sort_table(tables["nodes"], "node").end_time
    _check_crashes(run_config, tables["restarts"], end_times, findings)
    tally.merge_tally(findings.tally)
    outcomes = tables["outcomes"]
    end_time = int(end_times.max())
    outcome_time = int(outcomes.time.max()) if len(outcomes) else NEVER
    links, airtime = summarize_links(run_config, tables["airtime"], end_times)
    restarts = _select_restarts(run_config, tables, end_times)
    summary = Summary(
        scenario=run_config.name,
        seed=run_config.seed,
        digest=xxh3_128_hexdigest(
            "".join(result.digests[node] for node in range(len(plan.nodes))).encode()
        ),
        payload_mode=run_config.payload_mode,
        plan_time_s=(outcome_time if outcome_time < NEVER else end_time) / SECOND,
        end_time_s=end_time / SECOND,
        record_count=result.record_count,
        bundles=sum_outcomes(outcomes, outcomes.count),
        bytes=sum_outcomes(outcomes, outcomes.size),
        green_missing_bytes=int(outcomes.missing_size.sum()),
        promises=tally.summarize_promises(),
        violations=tally.list_violations(),
        undelivered=list_undelivered(plan, outcomes, partial(format_stream, plan)),
        latency=summarize_latencies(tables["latencies"]),
        mean_hops=compute_mean_hops(tables["paths"]),
        revisited_bundles=int(tables["paths"].revisited_count.sum()),
        airtime_s=airtime,
        wall_delay_error=summarize_wall_delay_errors(tables["wall_delay_errors"], run_config.speed),
        restarts=[
            Restart(plan.nodes[node].name, int(time) / SECOND, bool(scripted))
            for node, time, scripted in zip(
                restarts.node, restarts.time, restarts.scripted, strict=True
            )
        ],
        flows=summarize_flows(plan, outcomes, tables["latencies"], partial(format_stream, plan)),
        links=links,
        nodes=_summarize_nodes(plan, result, tables, restarts),
    )
    if branches := run_config.list_branches():
        for sign, flows in (1, branches[0].source.flows), (-1, plan.flows):
            summary.dropped_bundles += sign * sum(
                item.count_submissions(plan.end) for item in flows
            )
            summary.dropped_bytes += sign * sum(item.count_bytes(plan.end) for item in flows)
    has_evidence = all(violation.promise != "evidence" for violation in summary.violations)
    if has_evidence and end_times.min() < plan.end:
        summary.is_stopped, summary.plan_time_s = True, int(end_times.min()) / SECOND
        planned_count = sum(flow.count_submissions(plan.end) for flow in plan.flows)
        offered_count = int(outcomes.count[outcomes.stream < len(plan.flows)].sum())
        summary.unoffered_bundles = planned_count - offered_count
    return summary
