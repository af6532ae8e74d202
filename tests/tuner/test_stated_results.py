"""`run` gives what the advice of `report` and the remedies of `tune` state."""

import json
import re
import shlex
from dataclasses import replace
from functools import partial
from itertools import count, pairwise
from random import Random

import pytest

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.summary import read_summary
from lighttime.cli.remedies import find_remedies
from lighttime.plan.constants import SECOND
from lighttime.replay.runner import InlineExecutor
from lighttime.replay.simulation import ReplayLimits, measure_replay
from lighttime.scenario.changed_files import load_changed_scenario
from lighttime.scenario.changes import AddedContact, Change
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.writer import write_files
from lighttime.tuner.remedies import replay
from tests.support.commands import capture_command, run_main
from tests.support.finished_runs import create_run, list_run_changes
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)
from tests.support.tuning import replay_scenario

PLAN_TITLES = "source,destination,start (s),end (s),rate (kbit/s),delay (s),loss\n"
SEEDS = (0, 2, 5)


def format_passes(node, peer, *periods, rate=100, loss=0):
    return "".join(
        f"{node},{peer},{start},{end},{rate},5,{loss}\n{peer},{node},{start},{end + 20},32,5,0\n"
        for start, end in periods
    )


def format_random_scenario(seed):
    """Two overloaded orbiters share one antenna, and a lander's only pass precedes `start`."""
    random = Random(seed)
    start = random.randrange(320, 380) * (seed % 3 > 0)
    plan = PLAN_TITLES + format_passes("lander", "earth", (0, 50))
    for node, first in ("orbiter2", 200), ("orbiter1", 300):
        periods = [(time, time + random.randrange(200, 300)) for time in range(first, 4000, 1500)]
        plan += format_passes(node, "earth", *periods, loss=random.choice([0, 0.01]))
    rows = [f"{random.randrange(400, 2500)},orbiter1,earth,300000,bulk,images\n" for _ in range(8)]
    outage_start = random.randrange(1500, 1800)
    return {
        "plan.csv": plan,
        "submissions.csv": "time (s),source,destination,size (B),priority,flow\n"
        + "10,lander,earth,1000,bulk,early\n"
        + "".join(rows),
        "backlog.csv": "node,age (s),source,destination,size (B),priority,flow\n"
        "orbiter2,100,lander,earth,200000,normal,old\n",
        "scenario.toml": f"""
start = {start}
end = 5000
seed = {seed}
acquisition_time = {random.choice([0, 15])}
nodes = [
  {{name = "orbiter1"}}, {{name = "orbiter2"}}, {{name = "lander"}},
  {{name = "earth", antennas = 1}},
]
[files]
planned_contacts = "plan.csv"
submissions = "submissions.csv"
backlog = "backlog.csv"
[[flows]]
name = "maps2"
source = "orbiter2"
destination = "earth"
size = "200 kB"
interval = {random.randrange(70, 120)}
end = 3000
[[faults]]
kind = "outage"
link = "orbiter1<->earth"
start = {outage_start}
end = {outage_start + random.randrange(400, 1200)}
announced = {random.choice(["true", "false"])}
[[faults]]
kind = "change"
link = "orbiter2->earth"
start = 1000
end = 3000
rate = "{random.randrange(40, 90)} kbit/s"
[settings]
nodes."orbiter*".storage = "20 MB"
nodes.orbiter2.storage = "{random.choice([2, 20])} MB"
flows."*".lifetime = {random.choice([1500, 5000])}
flows.images.lifetime = 4000
flows.early.lifetime = 3000
hops."lander->earth".margin = "5 s"
""",
    }


@pytest.fixture(autouse=True)
def replay_inline(monkeypatch):
    try_inline = partial(replay.try_remedies, job_count=1, executor=InlineExecutor())
    monkeypatch.setattr(replay, "try_remedies", try_inline)


@pytest.fixture
def run_scenario(tmp_path):
    """Return a function that runs `lighttime run ARGUMENTS`, and returns the run's directory."""
    indexes = count()

    def run_command(*arguments):
        directory = tmp_path / f"run{next(indexes)}"
        options = "--in-process", "--payload", "virtual", "--out", directory
        assert run_main("run", *arguments, *options) == 0
        return directory

    return run_command


def check_advice(capsys, run_scenario, *arguments):
    """Run what `report` prints for its best attempt. Return that attempt."""
    directory = run_scenario(*arguments)
    _, output = capture_command(capsys, "report", directory)
    run = FinishedRun(directory)
    report = find_remedies(run, 0)
    assert report.baseline.undelivered_bytes == (
        run.summary.bytes.offered - run.summary.bytes.delivered
    )
    kind, advice = re.search(r"Its (options|scenario) for lighttime run.*?: (.*)", output).groups()
    kept_arguments = arguments if kind == "options" else ()
    summary = read_summary(run_scenario(*kept_arguments, *shlex.split(advice)))
    assert summary.bytes.offered == run.summary.bytes.offered
    assert summary.bytes.offered - summary.bytes.delivered == report.best.undelivered_bytes
    assert sum(flow.late for flow in summary.flows) == report.best.late_count
    assert len(report.best.undelivered_counts) == len(run.plan.flows)
    return report.best


@pytest.mark.parametrize("seed", SEEDS)
def test_advice_for_a_random_scenario_recovers_what_it_states(tmp_path, capsys, run_scenario, seed):
    write_files(tmp_path / "scenario", format_random_scenario(seed))
    best = check_advice(capsys, run_scenario, tmp_path / "scenario", "--load", 1 + seed % 2)
    assert best.changes


@pytest.mark.parametrize("seed", SEEDS)
def test_verified_remedies_of_a_random_scenario_deliver(tmp_path, tune, run_scenario, seed):
    write_files(tmp_path / "scenario", format_random_scenario(seed))
    requests = tune(tmp_path / "scenario").diagnosis.requests
    assert requests
    for remedy in requests:
        assert read_summary(run_scenario(tmp_path / "remedies" / remedy.name)).is_fully_delivered
        sample, outcome = remedy.validation.samples[0], remedy.validation.outcomes[0]
        scenario = load_scenario(tmp_path / "remedies" / remedy.name)
        run_config = build_run_config(scenario, seed=sample.seed, payload_mode="virtual")
        assert measure_replay(run_config, ReplayLimits()).outcome == outcome


@pytest.mark.parametrize("seed", SEEDS)
def test_written_continuation_has_the_digest_of_the_original(tmp_path, seed):
    files = format_random_scenario(seed)
    files["submissions.csv"] = files["submissions.csv"].replace("10,lander", "390,lander")
    write_files(tmp_path, files)
    scenario = load_scenario(tmp_path)
    written = load_changed_scenario(scenario, scenario.settings, [])
    assert written.settings == scenario.settings
    assert replay_scenario(written, None).digest == replay_scenario(scenario, None).digest


def test_added_pass_leaves_the_antenna_with_the_pass_that_had_it_at_the_start(tmp_path):
    write_files(tmp_path, format_random_scenario(1))
    scenario = load_scenario(tmp_path)
    link = scenario.plan.find_links(0, 3)[0]
    change = Change("", added_contacts=(AddedContact(link, 4000 * SECOND, 4100 * SECOND, 0),))
    before = scenario.plan.contacts
    after = load_changed_scenario(scenario, scenario.settings, [change]).plan.contacts
    is_added = after.end == 4100 * SECOND
    assert after.link[is_added].tolist() == [link]
    assert after.start[~is_added].tolist() == before.start.tolist()


def test_setting_of_a_listed_flow_follows_its_name(tmp_path):
    files = format_random_scenario(0)
    files["submissions.csv"] += "500,orbiter1,earth,1000,normal,images\n"
    write_files(tmp_path, files)
    bulk, normal = (
        flow for flow in load_scenario(tmp_path).plan.flows if flow.class_name == "images"
    )
    files["scenario.toml"] += f"flows.{json.dumps(normal.name)}.lifetime = 77\n"
    write_files(tmp_path, files, overwrite=True)
    scenario = load_scenario(tmp_path)
    change = Change(
        "", kept_counts=(([flow.name for flow in scenario.plan.flows].index(bulk.name), 0),)
    )
    written = load_changed_scenario(scenario, scenario.settings, [change])
    assert written.settings.flows["images"].lifetime == 77 * SECOND


def test_options_replace_a_key_that_outranks_their_pattern(tmp_path, capsys, run_scenario):
    text = """
files.planned_contacts = "plan.csv"
flows = [{source = "rover1", destination = "earth", size = 10000, interval = 5, count = 10}]
settings.nodes.rover1.storage = "70 kB"
"""
    plan = PLAN_TITLES + format_passes("rover1", "earth", (100, 150))
    write_files(tmp_path, {"plan.csv": plan, "scenario.toml": text})
    best = check_advice(capsys, run_scenario, tmp_path)
    assert (best.needs_scenario, best.undelivered_bytes) == (False, 0)


def make_outage_run_config():
    contacts = [
        row
        for start in (60, 420, 780)
        for row in make_bidirectional_contacts("a", "b", start, start + 60)
    ]
    flow = make_flow("a", "b", count=12, interval=60, lifetime=100)
    return make_run_config(contacts, [flow], faults=[make_fault("a", "b", 130, 770)], end=1100)


def test_time_added_inside_an_outage_carries_nothing():
    added = tuple(AddedContact(link, 200 * SECOND, 700 * SECOND, 0) for link in (0, 1))
    candidates = replay.Candidates(passes=[Change("", added_contacts=added)])
    report = replay.try_remedies(make_outage_run_config(), candidates, 600)
    assert report.attempts[0].undelivered_bytes == report.baseline.undelivered_bytes


def test_run_without_its_faults_gets_no_advice_on_passes(tmp_path):
    run_config = make_outage_run_config()
    for name, inputs in ("new", run_config.contact_inputs), ("old", None):
        run = create_run(tmp_path / name, replace(run_config, contact_inputs=inputs))
        assert any(change.added_contacts for change in list_run_changes(run)) == (name == "new")


def test_requested_passes_do_not_overlap_and_at_most_double(tmp_path):
    contacts = [("a", "b", start, start + 60) for start in (60, 420)]
    contacts += [("b", "a", start, start + 80) for start in (60, 420)]
    flows = [make_flow(*ends, count=9, interval=60, lifetime=50) for ends in ("ab", "ba")]
    changes = list_run_changes(create_run(tmp_path, make_run_config(contacts, flows, end=520)))
    requests = [sorted(item.added_contacts) for item in changes if item.added_contacts]
    assert requests
    for rows in requests:
        assert all(row.end - row.start <= (60, 80)[row.link] * SECOND for row in rows)
        assert all(old.end <= new.start or old.link != new.link for old, new in pairwise(rows))


def test_rebuilt_scenario_has_the_routing_tables_of_the_run():
    contacts = make_bidirectional_contacts("a", "b", 0, 500) + make_bidirectional_contacts(
        "b", "c", 600, 1500
    )
    flow = make_flow("a", "c", count=3, size=400_000)
    run_config = make_run_config(contacts, [flow], storage={"b": 700_000})
    assert run_config.plan.flows[0].max_fragment_size < 400_000
    rebuilt = build_run_config(replay.rebuild_scenario(run_config))
    for name, table in run_config.routing_tables.items():
        assert rebuilt.routing_tables[name].tolist() == table.tolist()


def test_replay_of_check_has_the_seed_of_the_scenario(tmp_path, capsys):
    plan = PLAN_TITLES + "a,b,0,100,1000,5,0.05\nb,a,150,160,1000,5,0\n"  # too late for a repair
    text = 'files.planned_contacts = "plan.csv"\nend = 200\n'
    text += 'flows = [{source = "a", destination = "b", size = 10000, interval = 2, count = 30}]\n'
    sizes = set()
    for seed in range(3):
        files = {"plan.csv": plan, "scenario.toml": f"{text}seed = {seed}"}
        write_files(tmp_path, files, overwrite=True)
        sizes.add(size := replay_scenario(load_scenario(tmp_path), None).bytes.delivered)
        assert f" {size // 1000} kB delivered as" in capture_command(capsys, "check", tmp_path)[1]
    assert len(sizes) > 1
