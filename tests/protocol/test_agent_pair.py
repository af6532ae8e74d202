"""Custody and flow control between two agents."""

from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED
from tests.support.agent_pair import AgentPair


def create_pair_with_full_receiver():
    pair = AgentPair([1_000_000, 100_000])
    for _ in range(100):
        assert pair.submit_bundle(0, 2000, BULK)
    pair.run_for(100)
    return pair


def test_sender_keeps_its_copy_until_the_custody_signal():
    pair = AgentPair([1_000_000, 1_000_000])
    pair.submit_bundle(0, 1000, EXPEDITED)
    pair.run_for(2)
    assert [agent.custodian.budget.used for agent in pair.agents] == [1256, 1256]
    pair.run_for(130)
    assert [agent.custodian.budget.used for agent in pair.agents] == [0, 1256]
    assert pair.read_bundles(1) == 1


def test_full_source_refuses_until_its_bundles_have_left():
    pair = AgentPair([100_000, 1_000_000])
    accepted = [pair.submit_bundle(0, 9744) for _ in range(10)]
    assert accepted == [True] * 9 + [False]
    pair.run_for(60)
    assert pair.submit_bundle(0, 9744)


def test_sender_sends_only_what_a_full_receiver_has_freed():
    pair = create_pair_with_full_receiver()
    pair.take_records(0, schema.FORWARD)
    pair.run_for(300)
    assert pair.take_records(0, schema.FORWARD) == []
    assert pair.read_bundles(1, 10) == 10
    pair.run_for(100)
    assert sum(record["count"] for record in pair.take_records(0, schema.FORWARD)) == 10


def test_held_expedited_bundle_stops_bulk_and_collects_the_freed_storage():
    pair = create_pair_with_full_receiver()
    pair.take_records(0, schema.QUEUE)
    pair.submit_bundle(0, 11_000, EXPEDITED)
    hold = pair.take_records(0, schema.QUEUE, schema.ROUTE)[-1]
    assert (hold["peer"], hold["reason"] % 256) == (1, schema.HELD_NEIGHBOR_FULL)
    for _ in range(8):
        pair.read_bundles(1, 1)
        pair.run_for(60)
    lengths = [record["length"] for record in pair.take_records(0, schema.FORWARD)]
    assert lengths[:2] == [11_000, 2000]
