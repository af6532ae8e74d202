import pytest

from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED, SECOND
from lighttime.protocol.timers import CallbackTimer
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)


def run_hop(contacts, *, settings=(), faults=(), **flow):
    flows = [make_flow("a", "b", **flow)]
    run_config = make_run_config(contacts, flows, settings=settings, faults=faults)
    run_config.routing_tables.pop("reservations", None)  # they could avoid the hop under test
    return RecordedRun(run_config)


def sum_data(run, use):
    return run.sum_field(schema.TRANSMIT, "data_size", use=use)


def test_lossless_link_retransmits_nothing():
    run = run_hop(make_bidirectional_contacts("a", "b", 0, 9000, 1e6, 900), count=50, size=64_000)
    assert run.sum_field(schema.DELIVER) == 50
    assert {r.use for r in run.select_records(schema.TRANSMIT)} == {
        schema.USE_FIRST,
        schema.USE_CONTROL,
    }
    assert not run.select_records(schema.HELD)


@pytest.mark.parametrize("loss", [0.01, 0.2])
def test_only_lost_segments_are_repaired(loss):
    run = run_hop(
        make_bidirectional_contacts("a", "b", 0, 20_000, 1e6, 30, loss), count=6, size=900_000
    )
    assert run.sum_field(schema.DELIVER) == 6
    assert not run.select_records(schema.CORRUPT)
    share = sum_data(run, schema.USE_REPAIR) / sum_data(run, schema.USE_FIRST)
    assert share == pytest.approx(loss / (1 - loss), rel=0.35)


def test_discretionary_checkpoints_draw_reports_with_consecutive_scopes():
    contacts = make_bidirectional_contacts("a", "b", 0, 2000, 1e5, 5)
    run = run_hop(contacts, size=140_000, settings=["ltp.checkpoint_interval=20"])
    scopes = [record.scope_size for record in run.select_records(schema.FEEDBACK)]
    assert scopes[:-1] == [28_000] * 5
    assert run.sum_field(schema.DELIVER) == 1


def test_timers_are_suspended_until_the_return_contact():
    contacts = [
        ("a", "b", 0, 100, 1e6, 60),
        *make_bidirectional_contacts("a", "b", 9000, 9900, 1e6, 60),
    ]
    run = run_hop(contacts, count=5, size=64_000)
    assert not run.select_records(schema.TIMEOUT)
    assert min(r.time for r in run.select_records(schema.RELEASE, node="a")) > 9000 * SECOND


def test_session_spans_contacts():
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 50, 1e5),
        *make_bidirectional_contacts("a", "b", 3000, 3500, 1e5),
    ]
    run = run_hop(contacts, size=900_000, settings=["routing.algorithm=cgr"])
    assert len(run.select_records(schema.FORWARD)) == 1
    assert run.sum_field(schema.DELIVER) == 1
    assert sum_data(run, schema.USE_REPAIR) == 0


def test_green_suffix_is_delivered_once_with_its_gaps():
    contacts = make_bidirectional_contacts("a", "b", 0, 9000, 1e6, 5, 0.1)
    run = run_hop(contacts, count=20, size=200_000, green_size=190_000)
    assert run.sum_field(schema.DELIVER) == 20
    assert not run.select_records(schema.CORRUPT)
    assert run.sum_field(schema.DELIVER, "missing_size") == pytest.approx(380_000, rel=0.25)
    assert sum_data(run, schema.USE_REPAIR) < 60_000


def test_retry_limit_cancels_and_custody_recovers():
    contacts = make_bidirectional_contacts("a", "b", 0, 20_000)
    run = run_hop(contacts, faults=[make_fault("a", "b", 0, 500)], settings=["ltp.max_retries=2"])
    assert run.select_records(schema.CANCEL, is_sender=1, reason=2)
    assert run.sum_field(schema.DELIVER) == 1


def test_custody_repairs_a_one_way_link():
    contacts = [
        ("a", "b", 0, 20_000, 1e6, 1, 0.02),
        *make_bidirectional_contacts("b", "c", 0, 20_000),
        *make_bidirectional_contacts("c", "a", 0, 20_000),
    ]
    run = run_hop(contacts, count=40, size=10_000)
    assert run.sum_field(schema.DELIVER) == 40
    assert sum_data(run, schema.USE_CUSTODY_RESEND) > 0
    assert not run.select_records(schema.HELD)


def test_expedited_bundle_preempts_at_a_segment_boundary():
    flows = [
        make_flow("a", "b", size=900_000, priority=BULK),
        make_flow("a", "b", start=20, priority=EXPEDITED),
    ]
    run = RecordedRun(make_run_config(make_bidirectional_contacts("a", "b", 0, 900, 1e5), flows))
    (expedited,) = run.select_records(schema.TRANSMIT, priority=EXPEDITED)
    assert 20 * SECOND <= expedited.start < 20.12 * SECOND
    assert run.sum_field(schema.DELIVER) == 2


def test_plan_timers_learn_an_unplanned_delay():
    contacts = make_bidirectional_contacts("a", "b", 0, 40_000, 256e3, 300)
    faults = [make_fault("a", "b", delay=1350), make_fault("b", "a", delay=1350)]
    flow = {"count": 400, "size": 200_000, "interval": 40}
    planned = run_hop(contacts, faults=faults, **flow)
    fixed = run_hop(contacts, faults=faults, settings=["timers.policy=fixed"], **flow)
    assert sum_data(planned, schema.USE_CUSTODY_RESEND) == 0
    assert sum_data(planned, schema.USE_CHECKPOINT_RESEND) <= 4 * 1400
    assert sum_data(fixed, schema.USE_CUSTODY_RESEND) > sum_data(fixed, schema.USE_FIRST)
    assert planned.sum_field(schema.DELIVER) == fixed.sum_field(schema.DELIVER) == 400


def test_block_of_expired_bundles_is_not_repaired():
    contacts = make_bidirectional_contacts("a", "b", 0, 9000, 1e6, 900, 0.1)
    run = run_hop(contacts, size=200_000, lifetime=1000)
    assert run.sum_field(schema.REPORT) == 1
    feedback = run.select_records(schema.FEEDBACK)[0]
    assert feedback.missing_size > 0
    copies = run.select_records(schema.TRANSMIT, use=schema.USE_REPAIR)
    assert all(record.end < feedback.time for record in copies)


def test_a_probe_of_a_session_cancelled_during_an_outage_is_answered():
    """Both ends close their imports in the outage, so no other probe gets an answer."""
    outage_end, round_trip = 13_000, 1800
    run = RecordedRun(
        make_run_config(
            make_bidirectional_contacts("a", "b", 0, 60_000, 1e6, round_trip / 2),
            [
                make_flow("a", "b", interval=120, count=10),
                make_flow("a", "b", size=500_000, start=1200),
            ],
            faults=[
                make_fault("a", "b", 1201, 1202),
                make_fault("a", "b", 1231, 1232),
                make_fault("a", "b", 1300, outage_end),
                make_fault("b", "a", 2090, outage_end),
            ],
        )
    )
    assert len(run.select_records(schema.CANCEL, is_sender=0)) == 1
    (delivery,) = run.select_records(schema.DELIVER, size=500_000)
    assert delivery.time < (outage_end + 3 * round_trip) * SECOND


def test_a_probe_of_a_delivered_block_is_answered_after_its_import_has_closed():
    outage_end, round_trip = 13_000, 1800
    run = RecordedRun(
        make_run_config(
            make_bidirectional_contacts("a", "b", 0, 60_000, 1e6, round_trip / 2),
            [make_flow("a", "b")],
            faults=[make_fault("a", "b", 200, outage_end), make_fault("b", "a", 0, outage_end)],
            settings=["custody_signal_delay=12 h"],
        )
    )
    report = run.select_records(schema.FEEDBACK, node="a")[0]
    assert report.time < (outage_end + 3 * round_trip) * SECOND
    assert report.missing_size == 0
    assert sum_data(run, schema.USE_CUSTODY_RESEND) == 0


def test_segment_that_is_preempted_at_its_start_time_is_not_received():
    contacts = make_bidirectional_contacts("a", "b", 0, 900, 8000)
    bulk = make_flow("a", "b", size=9000, priority=BULK)
    run_config = make_run_config(contacts, [bulk])
    boundary = RecordedRun(run_config).select_records(schema.RECEIVE, node="b")[0].end

    def preempt_after_channel_timer(simulation):
        simulation.run_until(boundary - 1)
        node = simulation.nodes[0]
        transmitter = node.agent.neighbors[1].span.transmitters[0]
        node.context.set_timer(CallbackTimer(transmitter.preempt), boundary)

    run = RecordedRun(run_config, splits_batches=True, drive_simulation=preempt_after_channel_timer)
    assert run.select_records(schema.TRANSMIT)[0].end == boundary
    assert run.sum_field(schema.RECEIVE, "size") == run.sum_field(schema.TRANSMIT, "size")
