"""Scenarios of one orbiter and its stations, from Python values."""

import lighttime
from lighttime.replay.simulation import ReplayLimits, measure_replay
from lighttime.scenario.changed_files import load_changed_scenario
from lighttime.scenario.resolve import build_run_config, resolve_contacts

SECOND = 10**9


def list_passes(*periods, node="orbiter", peer="station", rate=100_000, **values):
    return [
        {"source": source, "destination": destination, "start": f"{start} s", "end": f"{end} s"}
        | {"rate": f"{rate} bit/s", "delay": "5 s", "loss": 0.0}
        | values
        for start, end in periods
        for source, destination in ((node, peer), (peer, node))
    ]


def make_product(name, time, size=100_000, deadline=2000, flow="science"):
    row = {"time": f"{time} s", "source": "orbiter", "destination": "station", "size": f"{size} B"}
    return row | {"deadline": f"{deadline} s", "flow": flow, "name": name}


def build_orbiter(contacts, products=None, **keys):
    products = products or [make_product("a", 1000)]
    return lighttime.build_scenario(contacts, submissions=products, **{"end": 10_000} | keys)


def reload_scenario(scenario, *changes):
    """Return what `run` loads from the written files of `scenario` with `changes`."""
    return load_changed_scenario(scenario, scenario.settings, changes)


def list_rows(plan, table, source="orbiter", destination="station", columns=()):
    """Return the start and end in seconds, and `columns`, of the rows of one link."""
    names = [node.name for node in plan.nodes]
    (link,) = plan.find_links(names.index(source), names.index(destination))
    rows = table.link == link
    values = (getattr(table, name)[rows].tolist() for name in columns)
    return [*zip(table.start[rows] / SECOND, table.end[rows] / SECOND, *values, strict=True)]


def list_actual(scenario, *ends, columns=()):
    table = resolve_contacts(scenario, scenario.seed)[1]
    return list_rows(scenario.plan, table, *ends, columns=columns)


def measure_scenario(scenario, settings=None, seed=None):
    run_config = build_run_config(scenario, settings, seed=seed, payload_mode="virtual")
    return measure_replay(run_config, ReplayLimits()).outcome
