from lighttime.protocol.ltp.messages import CHECKPOINT_END_OF_BLOCK, REPORT
from tests.support.spans import SEGMENT_SIZE, connect_engines, has_offset, has_type, run_until


def test_checkpoint_of_a_delivered_and_acknowledged_block_is_answered():
    sender, receiver = connect_engines()
    sender.drop_once(has_offset(SEGMENT_SIZE))
    observer = sender.send_block(1, 5 * SEGMENT_SIZE)
    run_until(sender, 100)
    assert observer.result == "completed"
    assert not receiver.span.imports.sessions.count
    report_count = len(receiver.list_segments(REPORT))
    checkpoint = next(filter(has_type(CHECKPOINT_END_OF_BLOCK), sender.sent))
    receiver.receive_batch(0, receiver.context.now, checkpoint)
    receiver.finish_event()
    assert len(receiver.list_segments(REPORT)) == report_count + 1
    assert len(receiver.deliveries) == 1
    run_until(receiver, 200)
    receiver.receive_batch(0, receiver.context.now, checkpoint)
    receiver.finish_event()
    serials = [batch.tail.serial for batch in filter(has_type(REPORT), receiver.sent)]
    assert len(serials) == len(set(serials)) == report_count + 2
    assert len(receiver.deliveries) == 1
