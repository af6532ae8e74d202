"""Two spans, driven directly. Section numbers are those of RFC 5326."""

from random import Random

import pytest

from lighttime.plan.constants import BULK, SECOND
from lighttime.protocol.ltp.messages import (
    CHECKPOINT,
    CHECKPOINT_END_OF_BLOCK,
    REPORT,
    REPORT_ACK,
    is_passive,
)
from lighttime.protocol.ranges import add_range, measure_ranges
from tests.support.spans import connect_engines, has_offset, has_type, run_until


def assert_no_state(*engines):
    for engine in engines:
        exports, imports = engine.span.exports, engine.span.imports
        assert (exports.sessions.count, imports.sessions.count, imports.buffered) == (0, 0, {})
        assert (exports.cancellations.requests, imports.cancellations.requests) == ({}, {})
        assert engine.reserved_size == 0


def test_intact_block_takes_one_report_and_leaves_no_timer():
    sender, receiver = connect_engines()
    observer = sender.send_block(3, 1500)
    run_until(sender, 10)
    assert observer.result == "completed"
    (report,) = receiver.list_segments(REPORT)
    assert (report.lower, report.upper, list(report.claims)) == (0, 4500, [0, 4500])
    assert [ack.serial for ack in sender.list_segments(REPORT_ACK)] == [report.serial]
    assert_no_state(sender, receiver)
    for engine in (sender, receiver):
        assert engine.context.get_next_deadline() > 86_400 * SECOND


def test_repair_has_only_the_gap_and_names_its_report():
    """Sections 6.11 and 6.13."""
    sender, receiver = connect_engines()
    sender.drop_once(has_offset(2000))
    sender.send_block(3, 1500)
    run_until(sender, 20)
    first, second = receiver.list_segments(REPORT)
    (repair,) = sender.list_segments(CHECKPOINT)
    assert list(first.claims) == [0, 2000, 3000, 4500]
    assert (repair.reply_serial, second.reply_serial) == (first.serial, repair.serial)
    assert sender.measure_sent_data() == 5500
    assert [indexes for _, _, indexes in receiver.deliveries] == [[0, 3]]


@pytest.mark.parametrize("segment_type", [CHECKPOINT_END_OF_BLOCK, REPORT, REPORT_ACK])
def test_lost_segment_is_resent_with_its_serial_number(segment_type):
    """Sections 6.7 and 6.8."""
    sender, receiver = connect_engines()
    engine = receiver if segment_type == REPORT else sender
    engine.drop_once(has_type(segment_type))
    observer = sender.send_block(1, 4500)
    run_until(sender, 200)
    lost, resent = engine.list_segments(segment_type)
    assert lost.serial == resent.serial
    assert (observer.result, len(receiver.deliveries)) == ("completed", 1)
    assert_no_state(sender, receiver)


@pytest.mark.parametrize("size", [4500, 450_000])
def test_receiver_without_storage_cancels_the_session(size):
    sender, receiver = connect_engines()
    receiver.free_size = size - 1
    observer = sender.send_block(1, size)
    run_until(sender, 20)
    assert (observer.result, receiver.deliveries) == ("cancelled with reason 4", [])
    assert_no_state(sender, receiver)


@pytest.mark.parametrize(("size", "reserved_size"), [(60_000, 0), (70_000, 70_000)])
def test_only_a_large_block_reserves_storage_before_its_checkpoint(size, reserved_size):
    sender, receiver = connect_engines()
    sender.send_block(1, size)
    run_until(sender, 2.1)
    assert receiver.reserved_size == reserved_size


@pytest.mark.parametrize(
    ("is_enabled", "expected"),
    [(True, [(602, [0, 1, 3, 5]), (1804, [1, 3])]), (False, [(1804, [0, 5])])],
)
def test_intact_bundles_do_not_wait_for_a_slow_repair(is_enabled, expected):
    sender, receiver = connect_engines(f"custody.partial_blocks={is_enabled}", delay=600)
    sender.drop_once(has_offset(4000))
    sender.send_block(5, 2200)
    run_until(sender, 4000)
    assert [(round(time), indexes) for time, _, indexes in receiver.deliveries] == expected
    assert_no_state(sender, receiver)


def test_intact_bundles_are_taken_when_a_prompt_repair_fails():
    sender, receiver = connect_engines()
    sender.get_extra_delay = lambda _: 0 if 1 < len(sender.sent) <= 11 else None
    sender.send_block(5, 2200)
    run_until(sender, 40)
    assert [indexes for _, _, indexes in receiver.deliveries] == [[1, 5]]
    assert receiver.reserved_size == 2200


@pytest.mark.parametrize(("extra_delay", "resent_size"), [(0.9, 0), (1.2, 1000)])
def test_report_waits_for_segments_that_the_checkpoint_overtook(extra_delay, resent_size):
    sender, _ = connect_engines()
    sender.get_extra_delay = lambda _: extra_delay * (len(sender.sent) == 3)
    observer = sender.send_block(1, 4500)
    run_until(sender, 200)
    assert (observer.result, sender.measure_sent_data()) == ("completed", 4500 + resent_size)


@pytest.mark.parametrize(("deadline", "expected_time"), [(100, 4), (9000, 10)])
def test_earlier_deadline_preempts_a_block_of_equal_priority(deadline, expected_time):
    sender, receiver = connect_engines()
    sender.send_block(1, 1_000_000, priority=BULK, key=5000 * SECOND)
    run_until(sender, 2)
    sender.send_block(1, 200, priority=BULK, key=deadline * SECOND)
    run_until(sender, 20)
    assert {session: round(time) for time, session, _ in receiver.deliveries}[2] == expected_time
    assert sender.measure_sent_data() == 1_000_200


@pytest.mark.parametrize("seed", range(8))
def test_each_bundle_arrives_once_despite_loss_and_reordering(seed):
    random = Random(seed)
    sender, receiver = connect_engines(
        "ltp.max_retries=50", f"ltp.checkpoint_interval={seed % 2 * 7}", delay=1 + seed // 4 * 60
    )

    def receive_and_check(
        link, arrival, batch, has_storage, receive_batch=receiver.span.receive_batch
    ):
        deadline = receiver.context.get_next_deadline()
        receive_batch(link, arrival, batch, has_storage)
        if is_passive(batch):
            assert not receiver.span.queue.needs_service
            assert receiver.context.get_next_deadline() >= deadline

    receiver.span.receive_batch = receive_and_check
    sender.get_extra_delay = receiver.get_extra_delay = lambda _: random.choice(
        [0, 0, 0, 0, 0, 0.3, 3, None]
    )
    observers = [sender.send_block(9, random.randint(100, 9000)) for _ in range(6)]
    run_until(sender, 80_000)
    assert [observer.result for observer in observers] == ["completed"] * 6
    delivered = []
    for _, session, indexes in receiver.deliveries:
        for first, end in zip(indexes[::2], indexes[1::2], strict=True):
            add_range(delivered, 9 * session + first, 9 * session + end)
    assert delivered == [9, 63]
    assert sum(measure_ranges(indexes) for _, _, indexes in receiver.deliveries) == 54
    assert_no_state(sender, receiver)
