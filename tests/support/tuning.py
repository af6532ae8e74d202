"""A small relay network for tuner tests."""

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import UNLIMITED
from lighttime.replay.log import TrialLog
from lighttime.replay.pools import PoolAllocator
from lighttime.replay.runner import InlineExecutor, Observer, TrialRunner, create_pool
from lighttime.replay.samples import SampleModel
from lighttime.scenario.resolve import build_run_config
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


def make_relay_scenario(loss=0.0, **options):
    """A rover sends 1.2 MB over a relay; each hop has a 100 s pass every 1,000 s."""
    contacts = []
    for start in range(0, 8000, 1000):
        contacts += make_bidirectional_contacts(
            "rover", "relay", start, start + 100, 1e5, 0.01, loss
        )
        contacts += make_bidirectional_contacts(
            "relay", "earth", start + 300, start + 400, 1e5, 10, loss
        )
    flow = make_flow("rover", "earth", count=30, size=40_000, interval=100, name="science")
    return make_scenario(contacts, [flow], **options)


def create_runner(scenario, core_count=1, memory_bytes=UNLIMITED, executor=None, host_pools=()):
    model = SampleModel(scenario)
    local_pool = create_pool(model, executor or InlineExecutor(), core_count, memory_bytes)
    allocator = PoolAllocator([local_pool, *host_pools])
    is_inline = executor is None
    return TrialRunner(model, TrialLog(None, model), allocator, Observer(), is_inline=is_inline)


def replay_scenario(scenario, settings):
    """Return the audited summary of an in-process replay."""
    run_config = build_run_config(scenario, settings, payload_mode="virtual")
    return audit_ledgers(run_config, run_in_process(run_config))
