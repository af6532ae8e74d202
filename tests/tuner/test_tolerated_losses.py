"""`--tolerate` tests each loss of its kinds, and calls no untested one survived."""

import lighttime
from lighttime.plan.constants import HOUR
from lighttime.replay import worker
from lighttime.tuner.remedies.contingencies import SingleLosses
from tests.support.station_plans import make_ground_rows, make_product, make_rows
from tests.support.tuning import create_runner


def build_scenario(*station2_hours):
    contacts = make_ground_rows("station1", (0, 12), (12.25, 24))
    contacts += make_ground_rows("station2", (0, 24))
    for station, hours in ("station1", (3, 9)), ("station2", station2_hours):
        contacts += [row for hour in hours for row in make_rows("orbiter", station, hour, hour + 1)]
    products = [make_product("a", 1, "1 MB"), make_product("b", 7, "1 MB")]
    return lighttime.build_scenario(contacts, submissions=products)


def test_station_whose_ground_link_has_a_gap_is_tested():
    scenario = build_scenario(20)
    losses = SingleLosses(create_runner(scenario), ["station"])
    _, verdict, is_survived = losses.replay_tolerated(scenario.settings)
    assert not is_survived
    assert verdict == (
        "NOT survived, 1 of 2 single losses (stations: station1, station2): station1 (2 MB missed)."
    )


def test_parts_of_a_ground_link_are_no_passes_to_lose():
    scenario = build_scenario(20)
    samples = SingleLosses(create_runner(scenario), ["pass"]).list_tolerated(scenario.settings)
    assert samples and not any("moc" in sample.stress.description for sample in samples)


def test_loss_whose_replay_fails_is_not_survived(monkeypatch):
    scenario, measure_replay = build_scenario(5, 11), worker.measure_replay
    assert SingleLosses(create_runner(scenario), ["station"]).replay_tolerated(scenario.settings)[2]

    def fail_with_crash(run_config, *arguments, **keywords):
        if run_config.crashes:
            raise MemoryError
        return measure_replay(run_config, *arguments, **keywords)

    monkeypatch.setattr(worker, "measure_replay", fail_with_crash)
    losses = SingleLosses(create_runner(scenario), ["station"])
    _, verdict, is_survived = losses.replay_tolerated(scenario.settings)
    assert not is_survived and verdict.startswith("NOT tested, 2 of 2 single losses")


def test_losses_of_an_option_begin_at_its_present():
    scenario = lighttime.apply_changes(build_scenario(11), "6 h")
    losses = SingleLosses(create_runner(scenario), ["station", "pass"])
    outcomes, _, is_survived = losses.replay_tolerated(scenario.settings)
    stresses = [sample.stress for sample in outcomes]
    assert {item.crash.time for item in stresses if item.crash} == {6 * HOUR}
    assert min(item.lost_pass[1] for item in stresses if item.lost_pass) == 9 * HOUR
    assert is_survived  # `a` has left through station1 by then
