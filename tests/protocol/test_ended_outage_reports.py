"""Outage reports that arrive after the report of their end."""

import pytest

from lighttime.plan.constants import SECOND
from lighttime.protocol.routing.outages import Outage, OutageTable


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/open-overloaded-relays-replay-slowly.md",
)
def test_delayed_report_does_not_restore_an_ended_outage():
    """A node would replan and report both again, so they would circulate on a cycle of nodes."""
    table = OutageTable()
    outage = Outage(sender=1, receiver=2, time=100 * SECOND, until=1900 * SECOND)
    table.add_outage(101 * SECOND, outage)
    table.add_outage(201 * SECOND, Outage(sender=1, receiver=2, time=200 * SECOND, until=0))
    assert not table.add_outage(202 * SECOND, outage)
