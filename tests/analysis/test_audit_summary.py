"""Correct runs pass the audit, and the summary states what happened in them."""

from random import Random

import numpy as np
import pytest
from msgspec.structs import astuple

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.analysis.summary import Outcomes, Restart, format_verdict
from lighttime.emulator.in_process import Simulation
from lighttime.ledger import schema
from lighttime.plan.constants import SECOND
from lighttime.store.memory import MemoryStore
from tests.support import audit_cases
from tests.support.audit_cases import (
    EARTH,
    RELAY,
    LedgerEditor,
    make_relay_run_config,
    run_and_audit,
)
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)
from tests.support.small_networks import make_random_run_config


def run_passing(run_config):
    summary = run_and_audit(run_config)
    assert summary.violations == []
    return summary


def list_causes(summary):
    return [
        (group.outcome, group.cause, group.node, group.bundles) for group in summary.undelivered
    ]


def test_fragments_count_as_one_submission():
    editor = LedgerEditor(audit_cases.make_fragment_run_config())
    summary = editor.audit_ledgers()
    assert summary.get_exit_status(require_delivery=True) == 0
    assert summary.bundles == summary.flows[0].bundles == Outcomes(10, 0, 10, 10, 0, 0, 0, 0)
    assert summary.bytes.delivered == 200_000
    assert summary.promises["custody"].checked == 10 * 3 * 3
    assert summary.plan_time_s == editor.get_values(EARTH, schema.DELIVER, "time")[-1] / SECOND
    assert summary.nodes[RELAY].peak_storage_bytes == 200_000 + 30 * 256
    assert summary.nodes[RELAY].final_storage_bytes == 0


def test_expired_bundles_name_their_custodian():
    summary = run_passing(audit_cases.make_expiry_run_config())
    assert summary.bundles.expired == 10
    assert {(group.outcome, group.node) for group in summary.undelivered} == {("expired", "relay")}
    assert (summary.get_exit_status(), summary.get_exit_status(require_delivery=True)) == (0, 3)


def test_report_without_a_return_contact_is_pending():
    summary = run_passing(make_relay_run_config(faults=[make_fault("relay", "earth")]))
    assert summary.bundles.report_pending == 10
    assert summary.plan_time_s == summary.end_time_s


def test_stopped_run_holds_its_bundles():
    run_config = make_relay_run_config([make_flow("rover", "earth", count=10, interval=400)])
    simulation = Simulation(run_config)
    simulation.run_until(700 * SECOND)
    summary = audit_ledgers(run_config, simulation.close())
    assert summary.violations == []
    assert list_causes(summary) == [("held", "queued", "relay", 2)]
    assert (summary.undelivered[0].next_hop, summary.undelivered[0].example) == ("earth", "flow0:1")
    assert summary.plan_time_s == 700


def test_refusals_name_their_cause():
    down = run_passing(make_relay_run_config(crashes=[("rover", 30, 60)]))
    assert list_causes(down) == [("refused", "source_down", "rover", 3)]
    assert down.restarts == [Restart("rover", 90, scripted=True)]
    full = run_passing(audit_cases.make_full_run_config())
    assert ("refused", "source_full", "rover", full.bundles.refused) in list_causes(full)


@pytest.mark.parametrize("seed", range(15))
def test_random_runs_pass_with_unscripted_restarts_and_a_stop(seed):
    random = Random(seed)
    run_config = make_random_run_config(random, payload_mode="virtual")
    simulation = Simulation(run_config, [MemoryStore() for _ in run_config.plan.nodes])
    for time in sorted(random.sample(range(2100 * SECOND), 5)):
        simulation.run_until(time)
        node = random.randrange(len(run_config.plan.nodes))
        simulation.stores[node].simulate_power_loss(random)
        simulation.restart_node(node)
    simulation.run_until(random.choice([2200 * SECOND, run_config.plan.end]))
    summary = audit_ledgers(run_config, simulation.close())
    assert summary.violations == []
    assert len(summary.restarts) == sum(node.restarts for node in summary.nodes) >= 2


def test_latency_matches_a_computation_per_bundle():
    flow = make_flow("rover", "earth", count=3000, size=100, interval=0.25)
    run = RecordedRun(make_relay_run_config([flow], payload_mode="virtual"))
    latencies = [
        record.time / SECOND - 0.25 * sequence
        for record in run.select_records(schema.DELIVER)
        for sequence in range(record.first, record.first + record.count)
    ]
    summary = audit_ledgers(run.run_config, run.ledgers)
    count, *percentiles, maximum = astuple(summary.latency["normal"])
    assert (count, list(summary.latency)) == (3000, ["normal"])
    assert percentiles == pytest.approx(np.percentile(latencies, [50, 90, 99]), rel=0.01)
    assert maximum == summary.flows[0].max_latency_s == pytest.approx(max(latencies))


def test_airtime_of_a_lossy_link_is_useful_or_repair():
    flow = make_flow("rover", "relay", count=50, size=100_000)
    contacts = [("rover", "relay", 0, 900, 1e6, 1, 0.1), ("relay", "rover", 0, 900)]
    forward, reverse = run_passing(make_run_config(contacts, [flow], payload_mode="virtual")).links
    assert sum(astuple(forward.airtime_s)) == pytest.approx(900)
    assert forward.capacity_bytes == 900 * 125_000
    assert forward.airtime_s.useful == pytest.approx(40, rel=0.03)
    assert forward.airtime_s.repair == pytest.approx(40 / 9, rel=0.2)
    assert forward.retransmitted_bytes == pytest.approx(
        forward.airtime_s.repair * 125_000, rel=0.02
    )
    assert reverse.sent_bytes == reverse.control_bytes > 0


def test_premature_retransmissions_are_spurious():
    airtime = run_passing(audit_cases.make_duplicate_run_config()).links[0].airtime_s
    assert airtime.useful == pytest.approx(0.64, rel=0.03)
    assert airtime.spurious > 3 * airtime.useful
    assert airtime.repair == airtime.refused == 0


def test_airtime_of_refused_blocks_is_counted():
    """Two sources fill one relay before either can learn of the other's traffic."""
    contacts = [
        *make_bidirectional_contacts("a", "relay", 0, 900, 1e6, 100),
        *make_bidirectional_contacts("b", "relay", 0, 900, 1e6, 110),
        *make_bidirectional_contacts("relay", "earth", 1000, 1100),
    ]
    flows = [make_flow(source, "earth", size=600_000) for source in "ab"]
    options = {"storage": {"relay": 1_000_000}, "settings": ["routing.algorithm=cgr"]}
    run = RecordedRun(make_run_config(contacts, flows, payload_mode="virtual", **options))
    summary = audit_ledgers(run.run_config, run.ledgers)
    assert summary.violations == []
    refused = {link.source: link.refused_bytes for link in summary.links if link.refused_bytes}
    admitted_size = run.sum_field(schema.STORE, "length", node="relay", stream=1)
    assert admitted_size < 400_000
    assert refused == {"b": pytest.approx(600_000 - admitted_size, rel=0.03)}


def test_rate_check_is_exact_beyond_64_bit_products():
    flow = make_flow("a", "b", size=3_000_000_000)
    settings = ["max_bundle_size=3 GB"]
    contacts = make_bidirectional_contacts("a", "b", 0, 900, 10e9)
    summary = run_passing(
        make_run_config(contacts, [flow], payload_mode="virtual", settings=settings)
    )
    assert summary.bytes.delivered == 3_000_000_000


def test_paced_run_reports_its_wall_clock_delay_error():
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 3000, 1e6, 600), [make_flow("a", "b")], speed=60
    )
    editor = LedgerEditor(run_config)
    editor.add_to_fields(1, schema.RECEIVE, wall_delay=SECOND // 2)
    error = editor.audit_ledgers().wall_delay_error
    assert (error.absolute_s.p50, error.absolute_s.max) == (0, 0.5)
    assert error.deep_space_relative.max == pytest.approx(0.05)
    assert "off by up to 5.0% of the link delay" in format_verdict(editor.audit_ledgers())
    assert run_passing(make_relay_run_config()).wall_delay_error is None


def test_plan_without_traffic_passes():
    summary = run_passing(make_relay_run_config([]))
    assert (summary.bundles.offered, summary.flows, summary.latency) == (0, [], {})


def test_paths_are_measured_on_delivered_bundles():
    summary = run_passing(audit_cases.make_fragment_run_config())
    assert (summary.mean_hops, summary.revisited_bundles) == (2, 0)
    assert run_passing(audit_cases.make_expiry_run_config()).mean_hops is None


def test_bundle_that_a_relay_has_already_forwarded_is_spurious():
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 3000, 1e6, 200),
        *make_bidirectional_contacts("b", "c", 0, 3000, 1e8, 0.01),
    ]
    settings = ["timers.policy=fixed", "timers.round_trip=500s", "timers.custody_timeout=250s"]
    flows = [make_flow("a", "c", size=200_000)]
    summary = run_passing(make_run_config(contacts, flows, settings=settings))
    airtime = summary.links[0].airtime_s
    assert airtime.repair == 0
    assert airtime.spurious > 0.99 * airtime.useful
    assert summary.revisited_bundles == 1
    assert "of what a->b sent had already arrived" in format_verdict(summary)


def test_flow_counts_deliveries_after_its_deadline():
    """All bundles arrive between 1000 and 1010 s, and six of them were created by 100 s."""
    flow = make_flow("rover", "earth", count=10, interval=20, lifetime=1500, deadline=895)
    summary = run_passing(make_relay_run_config([flow]))
    assert summary.flows[0].late == 6
    assert summary.flows[0].latency == summary.latency["normal"]
    assert "6 bundles arrived after the deadline" in format_verdict(summary)


def test_repair_changes_no_digest_and_fails_a_run_without_disks():
    editor = LedgerEditor(make_relay_run_config())
    digest = editor.audit_ledgers().digest
    editor.duplicate_record(RELAY, schema.COMMIT)
    editor.add_to_fields(RELAY, schema.COMMIT, kind=schema.REPAIR - schema.COMMIT)
    summary = editor.audit_ledgers()
    assert (summary.digest, summary.nodes[RELAY].repaired_payloads) == (digest, 1)
    assert "repaired at relay" in format_verdict(summary)
    audit_cases.assert_violation(summary, "delivery.corrupt")
