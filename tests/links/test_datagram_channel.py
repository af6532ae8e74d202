"""The channel and its audit, in plan time."""

import numpy as np
import pytest

from lighttime.links.audit import audit_datagrams, summarize_links
from lighttime.links.channel import DatagramChannel
from lighttime.links.records import DELIVERED, IN_FLIGHT, OUTCOME_NAMES, DatagramLog
from lighttime.plan.constants import SECOND
from tests.support.scenarios import make_fault, make_run_config, to_nanoseconds

RATE = 8000  # 1,000 bytes take one second


def transmit_datagrams(run_config, directory, times, size=1000):
    """Return the records of datagrams offered at `times`, from a relay that is never late."""
    channel, log = DatagramChannel(run_config, 0, 2 * SECOND), DatagramLog(run_config, directory)
    for time in times:
        transit, outcome, due_time = channel.transmit_datagram(to_nanoseconds(time), size)
        log.record_outcome(transit, DELIVERED if outcome == IN_FLIGHT else outcome, due_time)
    records = log.close()
    assert not audit_datagrams(run_config, records).violations
    return records


def list_results(records):
    return [
        arrival / SECOND if outcome == DELIVERED else OUTCOME_NAMES[outcome]
        for outcome, arrival in zip(records.outcome, records.arrival, strict=True)
    ]


def test_datagrams_queue_at_the_rate_and_never_for_a_later_window(tmp_path):
    run_config = make_run_config([("a", "b", 10, 20, RATE, 5), ("a", "b", 21, 30, RATE, 7)], [])
    records = transmit_datagrams(run_config, tmp_path, [-1, 9, 10, 10, 10, 10, 19, 19, 21, 29.5])
    expected = ["no_contact", "no_contact", 16, 17, 18, "queue_full", 25, "no_contact", 29]
    assert list_results(records) == [*expected, "no_contact"]


def test_datagram_spans_adjacent_contacts_at_the_first_rate_and_the_last_delay(tmp_path):
    run_config = make_run_config([("a", "b", 0, 10, RATE, 5), ("a", "b", 10, 20, 2 * RATE, 6)], [])
    assert list_results(transmit_datagrams(run_config, tmp_path, [9.5, 9.5])) == [16.5, 17]


def test_outages_and_crashed_nodes_carry_nothing(tmp_path):
    run_config = make_run_config(
        [("a", "b", 0, 100, RATE, 5)],
        [],
        faults=[make_fault("a", "b", 10, 20)],
        crashes=[("a", 30, 10), ("b", 60, 10)],
    )
    records = transmit_datagrams(run_config, tmp_path, [9.5, 15, 20, 28, 35, 39.5, 56, 66])
    assert list_results(records) == ["outage", "outage", 26, 34, "outage", "outage", "outage", 72]


@pytest.mark.parametrize(("size", "expected_share"), [(1400, 0.19), (700, 0.1)])
def test_loss_follows_the_datagram_size(tmp_path, size, expected_share):
    run_config = make_run_config([("a", "b", 0, 5000, 1e6, 1, 0.19)], [])
    records = transmit_datagrams(run_config, tmp_path, range(5000), size)
    (link,) = summarize_links(run_config, records, 1)
    assert link.datagrams["lost"] / 5000 == pytest.approx(expected_share, abs=0.02)
    assert link.sent_bytes == link.bytes["lost"] + link.bytes["delivered"] == 5000 * size


@pytest.mark.parametrize(
    ("check", "columns", "seconds"),
    [
        ("link.delay", ["arrival"], 1.01),
        ("link.delay", ["arrival"], -1.01),
        ("link.rate", ["start"], 0.5),
        ("link.overlap", ["time", "start", "end", "arrival"], 0.5),
        ("link.outside_contact", ["time", "start", "end", "arrival"], 50),
        ("link.outside_plan", ["time", "start", "end", "arrival"], 100),
    ],
)
def test_audit_detects_each_violation(tmp_path, check, columns, seconds):
    faults = [make_fault("a", "b", 50, 60)]
    run_config = make_run_config([("a", "b", 0, 100, RATE, 100)], [], faults=faults)
    records = transmit_datagrams(run_config, tmp_path, [0, 0])
    for column in records.get_columns(columns):
        column[0] += to_nanoseconds(seconds)
    assert audit_datagrams(run_config, records).violations[check].count == 1


def test_error_of_a_short_delay_is_reported_but_tolerated(tmp_path):
    run_config = make_run_config([("a", "b", 0, 100, RATE, 1)], [])
    records = transmit_datagrams(run_config, tmp_path, [0, 0])
    records.arrival[:] += np.array([SECOND // 200, SECOND // 10])
    (link,) = summarize_links(run_config, records, 10)
    assert (link.late_datagrams, link.delay_error_s.max) == (1, 0.01)
    assert not audit_datagrams(run_config, records).violations
