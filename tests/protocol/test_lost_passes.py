"""The checkpoints that are resent after a lost pass take no storage from the blocks that follow."""

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED
from tests.protocol.test_stalls import replay_audited
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)


def replay_lost_pass(priority, storage_size):
    contacts = []
    for start in range(0, 8 * 7200, 7200):
        contacts.append(("a", "b", start, start + 600, 128_000, 1))
        contacts.append(("b", "a", start + 1500, start + 2100, 8000, 1))
    run_config = make_run_config(
        contacts,
        [make_flow("a", "b", count=600, size=64_000, interval=0.01, priority=priority)],
        faults=[make_fault("a", "b", 7200, 7800)],
        storage={"b": storage_size},
        payload_mode="virtual",
    )
    run = RecordedRun(run_config)
    assert audit_ledgers(run_config, run.ledgers).violations == []
    return run


@pytest.mark.parametrize("priority", [BULK, EXPEDITED])
def test_resent_checkpoints_leave_the_store_to_the_next_pass(priority):
    run = replay_lost_pass(priority, 2_880_000)
    assert run.select_records(schema.CANCEL, reason=schema.CANCELLED_NO_STORAGE) == []
    assert run.sum_field(schema.DELIVER) == 600


def test_ample_store_has_a_lost_block_repaired_in_its_session():
    run = replay_lost_pass(BULK, 10**9)
    assert run.select_records(schema.CANCEL) == []
    assert run.select_records(schema.TRANSMIT, use=schema.USE_REPAIR)
    assert run.sum_field(schema.DELIVER) == 600


def test_repairs_do_not_wait_behind_blocks_that_their_reservations_exclude():
    contacts = []
    for start in range(0, 10 * 7200, 7200):
        contacts.append(("a", "b", start, start + 300, 256_000, 60, 0.01))
        contacts.append(("b", "a", start + 1500, start + 1800, 8000, 60, 0.01))
    run_config = make_run_config(
        contacts,
        [make_flow("a", "b", count=750, size=64_000, interval=0.01, priority=EXPEDITED)],
        faults=[make_fault("a", "b", start, start + 300) for start in (0, 21_600)],
        storage={"b": 2_880_000},
        payload_mode="virtual",
        seed=496,
    )
    assert RecordedRun(run_config).sum_field(schema.DELIVER) >= 450  # 0.3.0 delivers 514


@pytest.mark.parametrize(
    ("loss", "size", "setting"),
    [(0.2, 2000, "ltp.segment_size=8000"), (0.1, 20_000, "ltp.checkpoint_interval=1")],
)
def test_block_is_repaired_if_the_planned_loss_explains_its_gap(loss, size, setting):
    contacts = [("a", "b", 0, 4000, 8000, 240, loss), ("b", "a", 0, 4000, 64_000, 240)]
    flow = make_flow("a", "b", count=1_600_000 // size, size=size, interval=0.01, priority=BULK)
    runs = [
        replay_audited(contacts, [flow], storage={"b": storage_size}, settings=[setting])
        for storage_size in (1_000_000, 10**9)
    ]
    assert runs[0].sum_field(schema.DELIVER) >= 0.95 * runs[1].sum_field(schema.DELIVER) > 0
    # Reports reach their retry limit by chance once the contact has ended.
    for record in runs[0].select_records(schema.CANCEL):
        assert record.time > 4000 * 10**9
        assert record.reason != schema.CANCELLED_NO_STORAGE


@pytest.mark.xfail(strict=True, reason="journal/bugs/cancelled-blocks-wait-for-full-relay.md")
def test_two_small_relays_are_filled_after_a_lost_pass():
    contacts = [("b", "e", 15_900, 16_500, 64_000, 60), ("e", "b", 15_900, 16_700, 8000, 60)]
    contacts += [("c", "e", 19_500, 20_100, 64_000, 60), ("e", "c", 19_500, 20_300, 8000, 60)]
    for start in (0, 7200, 14_400):
        contacts.append(("a", "b", start, start + 600, 16_000, 240, 0.001))
        contacts.append(("b", "a", start + 700, start + 1300, 8000, 240))
        contacts.append(("a", "c", start + 3600, start + 4200, 16_000, 20, 0.001))
        contacts.append(("c", "a", start + 3600, start + 4200, 8000, 20))
    flows = [
        make_flow("a", "e", count=28, size=64_000, interval=0.01, priority=BULK),
        make_flow("a", "e", count=11, size=64_000, interval=0.01),
    ]
    options = {"nodes": ["a", "e", "b", "c"], "storage": {"b": 1_200_000, "c": 1_200_000}}
    run = replay_audited(contacts, flows, faults=[make_fault("a", "b", 0, 600)], **options)
    assert run.sum_field(schema.DELIVER, stream=1) >= 9
    assert run.sum_field(schema.DELIVER) >= 32  # dd7be1a delivers 34


@pytest.mark.parametrize(("loss", "faults"), [(0.01, []), (0, [make_fault("a", "b", 600, 660)])])
def test_repairs_do_not_expire_bundles_with_an_earlier_deadline(loss, faults):
    contacts = [
        ("a", "b", 0, 1800, 2e6, 1200, loss),
        ("b", "a", 0, 1800, 2e6, 1200),
        ("b", "a", 3000, 4000, 8000, 1200),
        *make_bidirectional_contacts("a", "b", 10_000, 13_000, 32_000, 1200),
        *make_bidirectional_contacts("a", "b", 40_000, 50_000, 2e6, 1200),
    ]
    flows = [
        make_flow("a", "b", count=400, size=1_000_000),
        make_flow("a", "b", count=50, size=10_000, start=9000, interval=10, lifetime=2400),
    ]
    run = RecordedRun(make_run_config(contacts, flows, faults=faults, payload_mode="virtual"))
    assert [run.sum_field(schema.DELIVER, stream=stream) for stream in (0, 1)] == [400, 50]
