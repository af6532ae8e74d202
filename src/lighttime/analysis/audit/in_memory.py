"""Audits the ledgers of an in-process run, on one thread and with no files."""

from collections.abc import Sequence

from lighttime.analysis.audit.evidence import Evidence, StageResult, merge_evidence
from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.stages import audit_bundles, audit_bursts, audit_nodes
from lighttime.analysis.audit.streams import FlowTable
from lighttime.analysis.audit.verdict import build_summary
from lighttime.analysis.summary import Summary
from lighttime.ledger.columns import view_rows
from lighttime.scenario.run_config import RunConfig


def audit_ledgers(run_config: RunConfig, ledgers: Sequence[bytes]) -> Summary:
    """Audit the raw records of each node. The summary's `wall_time_s` is 0."""
    flows = FlowTable(run_config)
    parts: list[Evidence] = []
    result = StageResult()
    steps = audit_nodes(
        run_config,
        flows,
        range(len(run_config.plan.nodes)),
        lambda node: map(view_rows, ledgers[node : node + 1]),
        parts.append,
        result,
    )
    list(steps)
    tables = merge_evidence(parts)
    parts.clear()
    findings = Findings(run_config.plan)
    if "delivery.corrupt" not in result.tally.violations:
        for node in result.repair_counts:
            findings.reject_node("delivery.corrupt", node, "a payload in memory needed a repair")
    tables |= audit_bundles(flows, tables, findings)
    tables |= audit_bursts(tables, findings)
    result.tally.merge_tally(findings.tally)
    return build_summary(run_config, result, tables)
