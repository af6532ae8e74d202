"""Replays in which an expedited bundle has several next hops or links, and in which nodes evict."""

from dataclasses import replace

from lighttime.ledger.schema import FORWARD
from lighttime.plan.constants import BULK, EXPEDITED, SECOND
from lighttime.plan.model import Policy
from tests.support.audit_cases import make_priority_run_config, make_refusal_run_config
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)


def make_split_run_config():
    """An expedited submission is divided between two orbiters, while bulk flows to the second."""
    contacts = [
        *make_bidirectional_contacts("earth", "orbiter2", 0, 7200, 256_000, 610),
        *make_bidirectional_contacts("earth", "orbiter1", 0, 7200, 256_000, 600),
        *make_bidirectional_contacts("orbiter2", "rover", 0, 7200, 2e6, 0.01),
        *make_bidirectional_contacts("orbiter1", "rover", 0, 7200, 2e6, 0.01),
    ]
    flows = [
        make_flow("earth", "orbiter2", count=1000, size=10_000, interval=0.001, priority=BULK),
        make_flow("earth", "rover", size=4_000_000, start=101, priority=EXPEDITED),
    ]
    return make_run_config(contacts, flows, end=7200, payload_mode="virtual")


def make_detour_run_config(is_booked=True):
    """A full orbiter declines an expedited bundle, and drains long before its detour opens."""
    contacts = [
        *make_bidirectional_contacts("rover", "orbiter1", 0, 36_000, 2e6, 0.01),
        *make_bidirectional_contacts("orbiter1", "earth", 0, 36_000, 2e6, 240),
        *make_bidirectional_contacts("orbiter1", "lander", 1700, 36_000, 2e6, 0.01),
        *make_bidirectional_contacts("rover", "orbiter2", 3000, 36_000, 2e6, 0.01),
        *make_bidirectional_contacts("orbiter2", "earth", 0, 36_000, 2e6, 240),
    ]
    # A detour that takes over half of `lifetime` is booked, and the ledger names it first.
    options = {"lifetime": 4000} if is_booked else {}
    flows = [
        make_flow("rover", "orbiter1", count=100, start=200, interval=20, priority=BULK),
        make_flow("rover", "earth", size=1_000_000, start=100, priority=EXPEDITED, **options),
        make_flow("orbiter1", "lander", count=92, size=100_000, interval=0.001),
    ]
    storage = {"orbiter1": 10_000_000}
    run_config = make_run_config(contacts, flows, storage=storage, payload_mode="virtual")
    del run_config.routing_tables["transit_load"]  # or the orbiter would keep storage for it
    return run_config


def make_parallel_run_config(slow_type="s-band", fast_start=0, priority=EXPEDITED, aggregate=False):
    """A bundle that needs 1,000 s on the slow link has a lifetime of 720 s. Bulk follows it."""
    contacts = [
        ("orbiter", "earth", 0, 3000, 8000, 240, 0, slow_type),
        ("orbiter", "earth", fast_start, 3000, 2e6, 240, 0, "x-band"),
        ("earth", "orbiter", 0, 3000, 256_000, 240, 0, "x-band"),
    ]
    flows = [
        make_flow("orbiter", "earth", count=60, size=64_000, start=101, interval=5, priority=BULK),
        make_flow("orbiter", "earth", size=1_000_000, start=100, lifetime=720, priority=priority),
    ]
    # Without aggregation, bulk is ready during the fast link's 4 s of airtime.
    settings = [] if aggregate else ["ltp.aggregation_time=0s"]
    return make_run_config(contacts, flows, settings=settings, payload_mode="virtual")


def make_repair_run_config():
    """The resend of a declined expedited bundle loses segments."""
    resend = RecordedRun(make_refusal_run_config()).select_records(FORWARD, node="a", stream=1)[-1]
    start = resend.time / SECOND + 1
    return make_refusal_run_config(faults=[make_fault("a", "relay", start, start + 1)])


def make_policy_run_config():
    """The source has a link policy for its bulk, and none for its expedited bundles."""
    run_config = make_priority_run_config()
    flow = run_config.plan.flows[0]
    policy = Policy(flow.source.node, flow.source, flow.destination, 1)
    return replace(run_config, plan=replace(run_config.plan, policies=[policy]))


def make_eviction_run_config(non_transit=("lander",)):
    """The orbiter and Earth hold large submissions for each other, beside a lander with space."""
    contacts = [
        *make_bidirectional_contacts("lander", "orbiter", 100, 20_000, 1e6, 0),
        *make_bidirectional_contacts("orbiter", "earth", 100, 20_000, 1e6, 20),
    ]
    flows = [
        make_flow("earth", "orbiter", size=76_130, priority=BULK),
        make_flow("orbiter", "earth", size=40_937, priority=BULK),
        make_flow("lander", "earth", size=63_342, priority=BULK),
    ]
    storage = {"orbiter": 100_000, "earth": 100_000}
    return make_run_config(contacts, flows, storage=storage, non_transit=non_transit)
