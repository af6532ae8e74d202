"""New priorities for stored bundles, in networks with faults, deaths and full stores."""

from dataclasses import replace
from random import Random

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.plan.constants import PRIORITY_NAMES, SECOND
from lighttime.scenario.changes import Change, change_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.schema import ProductTable
from verification.congested_scenarios import generate_congested_case, generate_distant_case
from verification.fault_scenarios import generate_case, generate_listed_case
from verification.fault_simulation import (
    find_liveness_failures,
    find_safety_failures,
    simulate_case,
)

GENERATORS = [generate_case, generate_congested_case, generate_listed_case, generate_distant_case]


def list_failures(seed):
    random, case = Random(seed), GENERATORS[seed % len(GENERATORS)](seed)
    plan, rules = case.scenario.plan, []
    for flow in plan.flows:
        if random.random() < 0.7 and flow.count_submissions(plan.end):
            names = [name for index, name in enumerate(PRIORITY_NAMES) if index != flow.priority]
            rules.append(ProductTable(flow=flow.name, priority=random.choice(names)))
    change = Change("", time=random.randrange(50, 3000) * SECOND, products=(*rules,))
    case = replace(case, scenario=change_scenario(case.scenario, change))
    run_config = build_run_config(case.scenario)
    simulation = simulate_case(case, run_config)
    summary = audit_ledgers(run_config, [store.get_ledger_rows() for store in simulation.stores])
    failures = [*find_safety_failures(simulation, summary)]
    if case.has_recovery_phase:
        failures += find_liveness_failures(case, plan, simulation, summary)
    return failures


# In 97 and 233, a destination evicts a fragment that has its former priority. In 149 and 1181, full
# stores deadlock unless such a fragment has the same precedence as the rest of its submission.
@pytest.mark.parametrize("seed", [*range(8), 97, 149, 233, 1181])
def test_network_delivers_and_passes_the_audit_after_its_priorities_change(seed):
    assert not list_failures(seed)
