from lighttime.protocol.ltp.messages import REASON_USER, REPORT
from tests.support.spans import connect_engines, has_offset, run_until


def test_bundles_that_a_report_claimed_are_taken_when_the_sender_cancels():
    """After a handover, the sender resends only the bundles that no report has claimed."""
    sender, receiver = connect_engines()
    sender.get_extra_delay = lambda batch: None if has_offset(0)(batch) else 0
    sender.send_block(5, 2200)
    run_until(sender, 5)
    assert list(receiver.list_segments(REPORT)[0].claims) == [1000, 11_000]
    assert receiver.deliveries == []
    (export,) = sender.span.exports.sessions.list_sessions()
    export.cancel_session(REASON_USER)
    run_until(sender, 10)
    assert [indexes for _, _, indexes in receiver.deliveries] == [[1, 5]]
    assert receiver.reserved_size == 0
