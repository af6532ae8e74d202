"""Failure rates per link, outages of sites and links, and their combinations with other keys."""

from random import Random

import numpy as np
import pytest

from lighttime import InputError, apply_changes, build_scenario, load_scenario, save_scenario
from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import SECOND
from lighttime.replay.samples import Sample, SampleModel
from lighttime.scenario.changed_files import load_changed_scenario
from lighttime.scenario.intervals import clip_to_windows, find_passes, subtract_contacts
from lighttime.scenario.rebuild import rebuild_scenario
from lighttime.scenario.resolve import build_run_config, resolve_contacts
from lighttime.scenario.run_config_files import load_run_config, save_run_config
from tests.scenario.test_branches import select_past
from tests.scenario.test_link_types import make_row
from tests.support.telecom_scenarios import make_telecom_scenario
from verification.fault_simulation import check_seed

END = 100_000
NODES = [{"name": "probe"}, {"name": "earth"}, {"name": "s3"}]
NODES += [{"name": name, "site": "desert"} for name in ("s1", "s2")]
WEATHER = {"site": "*", "link_type": "ka", "mean_interval": 5000, "duration": 1000}


def build_network(passes=((0, END),), **model):
    hops = [("probe", "s1", "ka"), ("s2", "probe", "ka"), ("probe", "s1", "x")]
    rows = [
        make_row(source, destination, *window, band, delay=300)
        for source, destination, band in [*hops, ("probe", "s3", "ka")]
        for window in passes
    ]
    rows += [
        make_row(*ends, 0, END, "ground", delay=0) for ends in [("s1", "earth"), ("earth", "s1")]
    ]
    return build_scenario(rows, nodes=NODES, error_model=model, end=END)


def list_outages(scenario, seed):
    """Return the windows, in seconds, by link."""
    plan = scenario.plan
    table = find_passes(subtract_contacts(plan.contacts, resolve_contacts(scenario, seed)[1]))
    windows = np.column_stack([table.start, table.end]) / SECOND
    return {
        plan.format_link(link): windows[table.link == link] for link in range(len(plan.link_type))
    }


def select_inner(windows, start=1000):
    return windows[(windows[:, 0] > start) & (windows[:, 1] < END - 1000)]


def test_weather_hits_one_type_at_a_site_when_the_signal_is_there():
    outages = list_outages(build_network(outages=[WEATHER | {"site": "desert"}]), 1)
    uplink, downlink = outages.pop("s2->probe"), outages.pop("probe->s1 (ka)")
    assert len(uplink) > 10
    assert select_inner(downlink + 300) == pytest.approx(select_inner(uplink))
    assert not any(map(len, outages.values()))


def test_sites_fail_independently_and_for_the_expected_time():
    scenario = build_network(outages=[WEATHER | {"site": "s3"}, WEATHER | {"site": "desert"}])
    samples = [list_outages(scenario, seed) for seed in range(100)]
    assert not np.isin(samples[0]["probe->s3"][1:-1], samples[0]["probe->s1 (ka)"]).any()
    share = 1 - np.exp(-1000 / 5000)
    downtimes = [np.diff(item["probe->s3"]).sum() / END for item in samples]
    assert np.mean(downtimes) == pytest.approx(share, abs=0.015)
    assert 8 < sum(item["probe->s3"][0, 0] == 0 for item in samples) < 30


def test_permanent_link_fails_in_both_directions():
    rule = {"link": "s*<->earth", "mean_interval": 9000, "duration": 10, "max_duration": 100}
    outages = list_outages(build_network(outages=[rule]), 2)
    assert np.array_equal(outages["s1->earth"], outages["earth->s1"])
    durations = np.diff(select_inner(outages["s1->earth"]))
    assert 10 <= durations.min() < durations.max() <= 100
    assert not len(outages["probe->s3"])


PASSES = [(start, start + 400) for start in range(0, END, 500)]


def test_rules_override_the_keys_that_they_name():
    rules = [{"link_type": "ka", "lost": 0.5}, {"link": "*->s3", "lost": 0, "rate_factor": "70%"}]
    scenario = build_network(PASSES, late=0.2, links=rules)
    outages = list_outages(scenario, 0)
    lost_counts = {name: (np.diff(item) == 400).sum() for name, item in outages.items()}
    assert lost_counts["probe->s1 (ka)"] == pytest.approx(100, abs=25)
    assert lost_counts["probe->s1 (x)"] == lost_counts["probe->s3"] == 0
    assert len(outages["probe->s3"]) == pytest.approx(40, abs=18)
    for table in resolve_contacts(scenario, 0)[1], SampleModel(scenario).build_best_plan().contacts:
        is_slow = scenario.plan.link_destination[table.link] == 2
        assert (table.rate == np.where(is_slow, 700_000, 1_000_000)).all()


@pytest.mark.parametrize("at", [0, 20_450])
def test_options_share_their_outages_and_rates(at):
    model = {"outages": [WEATHER], "links": [{"rate_factor": 0.8, "rate_spread": 0.1}], "lost": 0.1}
    base = build_network(PASSES, **model)
    added = [make_row("probe", "s2", 30_000, 90_000, "ka", delay=900)]
    cancel = [{"link": "probe->s3", "start": 40_100, "end": 60_000}]
    first, second = (
        apply_changes(base, at),
        apply_changes(base, at, add_contacts=added, cancel=cancel),
    )
    for seed in range(1, 6):
        tables = [list_outages(item, seed) for item in (first, second)]
        assert np.array_equal(tables[0]["s2->probe"], tables[1]["s2->probe"])
        later = (select_inner(table["probe->s3"], 60_000) for table in tables)
        assert np.array_equal(*later)
        rates = [resolve_contacts(item, seed)[1].rate[-100:] for item in (first, second)]
        assert np.array_equal(*rates) and len(set(rates[0])) > 20
        assert len(tables[1]["probe->s2"])  # the added link has its site's weather


def test_outage_in_progress_continues_into_later_passes_of_every_sample():
    rule = WEATHER | {"site": "desert", "mean_interval": 30_000, "duration": 5000}
    base = build_network(PASSES, outages=[rule])
    start = select_inner(list_outages(base, base.seed)["s2->probe"])[0, 0]
    at = (start // 500 + 2) * 500 - 50  # between two passes
    samples = [list_outages(apply_changes(base, at), seed)["s2->probe"] for seed in range(1, 6)]
    assert all([at + 1050, at + 1450] in windows.tolist() for windows in samples)
    assert len({windows.tobytes() for windows in samples}) == len(samples)


@pytest.mark.parametrize(
    ("model", "message"),
    [
        ({"outages": [{"mean_interval": 9, "duration": 1}]}, "needs the key 'site' or 'link'"),
        ({"outages": [WEATHER | {"max_duration": 5}]}, "duration exceeds max_duration"),
        ({"outages": [WEATHER | {"mean_interval": "1 ms"}]}, "more than 100,000 outages"),
        ({"outages": [{"site": "s3", "duration": 1}]}, "missing key 'mean_interval'"),
        ({"links": [{"link": "s1"}]}, "not of the form"),
        ({"links": [{"rate_factor": 0}]}, "rate_factor: invalid value"),
        (
            {"late": 0.6, "links": [{"link_type": "x", "lost": 0.6}]},
            r"for probe->s1 \(x\), the four",
        ),
    ],
)
def test_invalid_rules_are_refused(model, message):
    with pytest.raises(InputError, match=message):
        build_network(**model)


def test_rule_without_links_causes_a_warning():
    scenario = build_network(outages=[WEATHER | {"site": "s1"}], links=[{"link": "mars->*"}])
    assert sum("matches no link" in text for text in scenario.warnings) == 2


def replay_scenario(scenario, seed=None):
    config = build_run_config(scenario, seed=seed, payload_mode="virtual")
    ledgers = run_in_process(config)
    assert audit_ledgers(config, ledgers).violations == []
    return config, ledgers


def check_random_scenario(seed, directory):
    random = Random(seed)
    scenario = make_telecom_scenario(random, directory)
    config, ledgers = replay_scenario(scenario)
    save_scenario(scenario, directory / "saved")
    assert replay_scenario(load_scenario(directory / "saved"))[1] == ledgers
    save_run_config(config, directory / "input")
    assert replay_scenario(rebuild_scenario(load_run_config(directory / "input")))[1] == ledgers

    model = SampleModel(scenario)
    sample, best = (
        resolve_contacts(model.build_scenario(Sample(1)), 1)[1],
        model.build_best_plan().contacts,
    )
    parts, rows = clip_to_windows(sample, best.offsets, best.start, best.end)
    assert (parts.rate <= best.rate[rows]).all()

    at = random.randrange(1, 6000)
    start = scenario.start // SECOND + at + random.randrange(300, 2000)
    added = [make_row("orbiter2", "dss1", start, start + 500, delay=30, end_delay=29.9)]
    option = apply_changes(scenario, at, add_contacts=added)
    branch, branch_ledgers = replay_scenario(option, scenario.seed + 1)
    saved = load_changed_scenario(option, option.settings, [])
    assert replay_scenario(saved, scenario.seed + 1)[1] == branch_ledgers
    expected = select_past(config, ledgers, at * SECOND)
    assert select_past(branch, branch_ledgers, at * SECOND) == expected


@pytest.mark.parametrize("seed", range(10))
def test_fault_simulation_with_link_models(seed):
    assert check_seed(seed, has_link_models=True).failures == []


@pytest.mark.parametrize("seed", [*range(8), 686])  # 686 branches within a segment of a slow pass
def test_random_scenarios_pass_the_audit_and_survive_saving(seed, tmp_path):
    check_random_scenario(seed, tmp_path)
