"""Audits the ledgers of an in-process run, on one thread and with no files."""

from collections.abc import Sequence

from lighttime.analysis.audit.stages import audit_partition, audit_shard
from lighttime.analysis.audit.streams import FlowTable
from lighttime.analysis.audit.verdict import build_summary
from lighttime.analysis.summary import Summary
from lighttime.ledger.columns import convert_rows
from lighttime.scenario.run_config import RunConfig


def audit_ledgers(run_config: RunConfig, ledgers: Sequence[bytes]) -> Summary:
    """Audit the raw records of each node. The summary's `wall_time_s` is 0."""
    flows = FlowTable(run_config.plan)
    result, evidence = audit_shard(
        run_config,
        flows,
        range(len(run_config.plan.nodes)),
        lambda node: convert_rows(ledgers[node] if node < len(ledgers) else b""),
    )
    return build_summary(
        run_config, [result], evidence, [audit_partition(run_config, flows, evidence)]
    )
