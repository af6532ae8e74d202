"""The audit's stages: checks within a node, then joins by submission, then joins by burst."""

from collections.abc import Callable, Iterator, Sequence

import numpy as np

from lighttime.analysis.audit.copies import check_copies
from lighttime.analysis.audit.custody import check_transfers, collect_transfers
from lighttime.analysis.audit.disposal import check_disposals, check_unforwarded_reports
from lighttime.analysis.audit.evidence import Evidence, StageResult
from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.host_records import HostRecords
from lighttime.analysis.audit.input_buffers import match_arrivals
from lighttime.analysis.audit.link import check_links, match_receptions
from lighttime.analysis.audit.outcomes import OutcomeAudit
from lighttime.analysis.audit.overtaking import check_overtaking, collect_refusals
from lighttime.analysis.audit.policies import check_link_masks, check_transit, collect_link_masks
from lighttime.analysis.audit.priority import (
    check_backdated_offers,
    check_client_labels,
    check_priority,
)
from lighttime.analysis.audit.sections import RowReader, Section, SectionReader
from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.audit.storage import check_storage
from lighttime.analysis.audit.streams import FlowTable
from lighttime.analysis.audit.submissions import check_submissions
from lighttime.analysis.metrics.airtime import list_wasted_blocks, measure_airtime
from lighttime.analysis.metrics.latency import measure_latencies
from lighttime.analysis.metrics.outcomes import aggregate_outcomes
from lighttime.analysis.metrics.paths import mark_repeated_receipts, measure_paths
from lighttime.ledger.schema import RESTART
from lighttime.plan.constants import NEVER
from lighttime.scenario.run_config import RunConfig

# Records checked at a time. A section grows with the state that it inherits, which keeps the
# total work linear (journal/audit.md).
SECTION_ROW_COUNT = 200_000
SECTION_GROWTH_FACTOR = 2


def _check_shard(shard: Shard) -> Evidence:
    check_copies(shard)
    check_disposals(shard)
    check_transit(shard)
    evidence = check_priority(shard) | check_storage(shard) | check_submissions(shard)
    evidence |= collect_transfers(shard) | collect_refusals(shard) | check_links(shard)
    evidence |= collect_link_masks(shard)
    evidence["restarts"] = shard.records[RESTART].select_columns("node", "time", "scripted")
    return evidence


def audit_nodes(
    run_config: RunConfig,
    flows: FlowTable,
    nodes: Sequence[int],
    read_rows: RowReader,
    add_evidence: Callable[[Evidence], None],
    result: StageResult,
) -> Iterator[int]:
    """Run the checks that need only the ledgers of `nodes`, and fill `result`.

    Before each section, yield the least number of records that it takes from `read_rows`.
    """
    findings = Findings(run_config.plan)
    result.tally = findings.tally

    def check_sections(sections: list[Section], carried: Evidence) -> Evidence:
        shard = Shard(run_config, flows, sections, findings, carried)
        add_evidence(_check_shard(shard))
        return shard.carry

    whole_ledgers: list[Section] = []
    for node in nodes:
        host_records = HostRecords(node, len(run_config.plan.nodes), findings)
        reader = SectionReader(node, read_rows, host_records, findings)
        yield SECTION_ROW_COUNT
        section = reader.read_section(SECTION_ROW_COUNT)
        if section.is_last:
            row_count = sum(len(item.rows) for item in (*whole_ledgers, section))
            if whole_ledgers and row_count > SECTION_ROW_COUNT:
                check_sections(whole_ledgers, {})
                whole_ledgers = []
            whole_ledgers.append(section)
        else:
            carry = check_sections([section], {})
            while not section.is_last:
                row_count = SECTION_GROWTH_FACTOR * sum(map(len, carry.values()))
                row_count = max(SECTION_ROW_COUNT, row_count)
                del section  # a suspended audit holds no records
                yield row_count
                section = reader.read_section(row_count)
                carry = check_sections([section], carry)
        result.digests[node] = reader.digest.hexdigest()
        result.record_count += reader.row_count
        host_records.check_records(result)
    if whole_ledgers:
        check_sections(whole_ledgers, {})


def audit_bundles(flows: FlowTable, evidence: Evidence, findings: Findings) -> Evidence:
    """Join the records of all nodes about some submissions, and return their metrics."""
    outcome_audit = OutcomeAudit(flows, evidence, findings)
    outcome_audit.check_records()
    submissions = outcome_audit.classify_submissions()
    planned = flows.find_submissions(submissions.stream, submissions.first)
    deadlines = np.where(planned.is_found, planned.deadline, NEVER)
    check_unforwarded_reports(flows, evidence, findings)
    check_client_labels(evidence, findings)
    check_link_masks(flows, evidence, findings)
    check_backdated_offers(evidence, findings)
    receipts = mark_repeated_receipts(evidence["receipts"], flows)
    transfers = check_transfers(evidence | {"receipts": receipts}, findings)
    check_overtaking(flows, transfers, evidence, findings)
    return {
        "outcomes": aggregate_outcomes(submissions, deadlines),
        "latencies": measure_latencies(submissions),
        "paths": measure_paths(receipts, evidence["deliveries"], flows),
        "wasted_blocks": list_wasted_blocks(transfers, evidence["cancellations"]),
    }


def audit_bursts(evidence: Evidence, findings: Findings) -> Evidence:
    """Join both ends' records of some bursts. `evidence` includes all `wasted_blocks`."""
    redundant_sizes = match_receptions(evidence, findings)
    bursts = evidence["transmissions"]
    airtime = measure_airtime(bursts, redundant_sizes, evidence["wasted_blocks"])
    return {"airtime": airtime} | match_arrivals(evidence)
