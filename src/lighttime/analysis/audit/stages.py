"""The audit's two stages: checks within a shard of nodes, then joins within a partition."""

from collections.abc import Sequence

from lighttime.analysis.audit.copies import check_copies
from lighttime.analysis.audit.custody import check_transfers, collect_transfers
from lighttime.analysis.audit.disposal import check_disposals
from lighttime.analysis.audit.evidence import Evidence, ShardResult
from lighttime.analysis.audit.findings import Findings, Tally
from lighttime.analysis.audit.link import check_links, match_receptions
from lighttime.analysis.audit.node_ledger import ColumnReader
from lighttime.analysis.audit.outcomes import OutcomeAudit
from lighttime.analysis.audit.priority import check_priority
from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.audit.storage import check_storage
from lighttime.analysis.audit.streams import FlowTable
from lighttime.analysis.audit.submissions import check_submissions
from lighttime.analysis.metrics.airtime import measure_airtime
from lighttime.analysis.metrics.latency import measure_latencies
from lighttime.analysis.metrics.outcomes import aggregate_outcomes
from lighttime.ledger.schema import RESTART
from lighttime.scenario.run_config import RunConfig


def audit_shard(
    run_config: RunConfig, flows: FlowTable, nodes: Sequence[int], read_columns: ColumnReader
) -> tuple[ShardResult, Evidence]:
    """Run the checks that need only the ledgers of `nodes`."""
    shard = Shard(run_config, flows, nodes, read_columns)
    check_copies(shard)
    check_disposals(shard)
    check_priority(shard)
    evidence = check_storage(shard) | check_submissions(shard)
    evidence |= collect_transfers(shard) | check_links(shard)
    evidence["restarts"] = shard.records[RESTART].select_columns("node", "time", "scripted")
    digests = dict(zip(nodes, shard.digests, strict=True))
    return ShardResult(digests, len(shard.times), shard.findings.tally), evidence


def audit_partition(
    run_config: RunConfig, flows: FlowTable, evidence: Evidence
) -> tuple[Tally, Evidence]:
    """Run the cross-node checks on one partition's evidence, and aggregate its metrics."""
    findings = Findings(run_config.plan)
    outcome_audit = OutcomeAudit(flows, evidence, findings)
    outcome_audit.check_records()
    submissions = outcome_audit.classify_submissions()
    transfers = check_transfers(evidence, findings)
    redundant_sizes = match_receptions(evidence, findings)
    return findings.tally, {
        "outcomes": aggregate_outcomes(submissions),
        "latencies": measure_latencies(submissions),
        "airtime": measure_airtime(
            evidence["transmissions"], redundant_sizes, transfers, evidence["cancellations"]
        ),
    }
