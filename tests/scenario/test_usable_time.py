"""Antenna limits and acquisition times, from the scenario's files to the audit and the report."""

from dataclasses import replace
from random import Random

import numpy as np
import pytest

from lighttime.analysis.plan_deviations import list_deviations
from lighttime.analysis.report.run_page import build_run_page
from lighttime.analysis.shortened_passes import tabulate_shortened_passes
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.worker import build_trial_model, list_trials
from lighttime.scenario import usable_time
from lighttime.scenario.changes import AddedContact, Change, change_scenario
from lighttime.scenario.conversion import format_plan, load_planned_contacts
from lighttime.scenario.intervals import find_passes, subtract_contacts
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import ErrorModel
from lighttime.scenario.rebuild import rebuild_scenario
from lighttime.scenario.resolve import build_run_config, resolve_contacts
from lighttime.scenario.writer import format_scenario, write_files
from tests.support import audit_cases
from tests.support.commands import capture_command
from tests.support.finished_runs import create_run
from tests.support.scenarios import make_bidirectional_contacts, make_fault, make_scenario

HEADER = "from,to,start,end,rate_bps,delay,acquisition_time\n"
ONE_ANTENNA = {"antennas": {"s": 1}, "acquisition_time": 10}


def list_windows(plan, table=None):
    """Return the (start, end) of each pass in seconds, by link name."""
    passes, windows = find_passes(table or plan.contacts), {}
    for link, start, end in zip(passes.link, passes.start, passes.end, strict=True):
        windows.setdefault(plan.format_link(link), []).append((start / SECOND, end / SECOND))
    return windows


def list_all_windows(scenario):
    tables = [scenario.plan.contacts, *resolve_contacts(scenario, scenario.seed)]
    tables += [revision.contacts for revision in scenario.revisions]
    return [list_windows(scenario.plan, table) for table in tables]


@pytest.fixture
def load_text(tmp_path):
    def load_files(rows, text="", header=HEADER):
        (tmp_path / "plan.csv").write_text(header + rows)
        (tmp_path / "scenario.toml").write_text(f'files.planned_contacts = "plan.csv"\n{text}')
        return load_scenario(tmp_path)

    return load_files


ALLOCATIONS = {
    "handover": (
        [("s", "a", 50, 200), ("s", "b", 0, 100)],
        {"s->a": [(110, 200)], "s->b": [(10, 100)]},
    ),
    "tie": ([("s", "a", 0, 100), ("s", "b", 0, 100)], {"s->a": [(10, 100)]}),
    "arrival_order": (
        [("a", "s", 0, 600, 8, 900), ("b", "s", 800, 1000, 8, 1)],
        {"a->s": [(111, 600)], "b->s": [(810, 1000)]},
    ),
    "disjoint_arrivals": (
        [("a", "s", 0, 600, 8, 900), ("b", "s", 0, 600, 8, 1)],
        {"a->s": [(10, 600)], "b->s": [(10, 600)]},
    ),
    "two_way_track": (
        [
            *make_bidirectional_contacts("s", "a", 0, 3600, 8, 900),
            *make_bidirectional_contacts("s", "b", 300, 3900, 8, 900),
        ],
        {"s->a": [(10, 3600)], "a->s": [(10, 3600)], "b->s": [(3610, 3900)]},
    ),
    "parallel_links": (
        [("a", "s", 0, 100, 8, 1, 0, "X"), ("a", "s", 0, 100, 8, 1, 0, "Ka")],
        {"a->s (X)": [(10, 100)], "a->s (Ka)": [(10, 100)]},
    ),
    "rate_steps": ([("a", "s", 0, 4, 8), ("a", "s", 4, 100, 16)], {"a->s": [(10, 100)]}),
    "ground_link_with_gap": (
        [("s", "moc", 0, 490, 8, 0.1), ("s", "moc", 500, 1000, 8, 0.1), ("a", "s", 0, 1000)],
        {"s->moc": [(0, 490), (500, 1000)], "a->s": [(10, 1000)]},
    ),
    "single_low_delay_pass": ([("a", "s", 0, 100, 8, 0.01)], {"a->s": [(10, 100)]}),
}


@pytest.mark.parametrize(("contacts", "expected"), ALLOCATIONS.values(), ids=ALLOCATIONS)
def test_usable_time_with_one_antenna(contacts, expected):
    assert list_windows(make_scenario(contacts, **ONE_ANTENNA).plan) == expected


def test_blocked_pass_reserves_no_antenna_at_its_other_node():
    contacts = [("a", "s", 0, 100), ("b", "s", 10, 100), ("b", "t", 20, 100), ("c", "t", 30, 100)]
    scenario = make_scenario([*contacts, ("d", "t", 40, 150)], antennas={"s": 1, "b": 1, "t": 2})
    expected = {"a->s": [(0, 100)], "b->t": [(20, 100)], "c->t": [(30, 100)], "d->t": [(100, 150)]}
    assert list_windows(scenario.plan) == expected


@pytest.mark.parametrize("seed", range(10))
def test_allocation_is_feasible_and_maximal(seed):
    random, contacts = Random(seed), []
    limits = {name: random.randint(1, 2) for name in "abc"}
    for source, destination in ((a, b) for a in "abcde" for b in "abcde" if a != b):
        times, delay = sorted(random.sample(range(100), 4)), random.randint(1, 20)
        contacts += [(source, destination, *times[i : i + 2], 8, delay) for i in (0, 2)]
    plan = make_scenario(contacts, antennas=limits).plan

    def list_uses(table):
        for link, start, end, delay in zip(
            table.link, table.start // SECOND, table.end // SECOND, table.delay, strict=True
        ):
            source, destination = plan.format_link(link).split("->")
            for time in range(start, end):
                yield (source, time, destination), (destination, time + delay // SECOND, source)

    peers = {}
    for node, time, peer in (use for uses in list_uses(plan.contacts) for use in uses):
        peers.setdefault((node, time), set()).add(peer)

    def exceeds_limit(node, time, peer):
        return node in limits and len(peers.get((node, time), set()) | {peer}) > limits[node]

    assert not any(exceeds_limit(*use) for uses in list_uses(plan.contacts) for use in uses)
    blocked_uses = list(list_uses(plan.schedule.blocked))
    assert blocked_uses
    assert all(any(exceeds_limit(*use) for use in uses) for uses in blocked_uses)


@pytest.mark.parametrize(
    ("title", "cell", "expected"),
    [
        ("acquisition_time", "45", 45),
        ("acquisition_time", "", 20),
        ("acquisition_time", "0", 0),
        ("Acq. Time (min)", "1.5", 90),
        ("Acq. Time (min)", "", 20),
        ("Acquisition", "2 min", 120),
        ("Acquisition time (hh:mm:ss)", "00:01:05", 65),
        ("Acquisition time (hh:mm:ss)", "", 20),
    ],
)
def test_column_overrides_the_default(load_text, title, cell, expected):
    header = HEADER.replace("acquisition_time", title)
    scenario = load_text(f"a,b,0,600,8,1,{cell}\n", 'acquisition_time = "20 s"', header)
    assert list_windows(scenario.plan) == {"a->b": [(expected, 600)]}


@pytest.mark.parametrize("cell", ["-5", "soon", "2030-01-01T00:00:00Z", "1e9"])
def test_invalid_acquisition_time_names_its_line(load_text, cell):
    with pytest.raises(InputError, match=r"plan\.csv:3: acquisition_time"):
        load_text(f"a,b,0,600,8,1,5\nb,a,0,600,8,1,{cell}\n")


def test_actual_contacts_are_acquired_from_their_own_start(load_text, tmp_path):
    rows = "a,b,90,200,8,1,\na,b,304,400,8,1,\na,b,500,530,8,1,\na,b,540,600,8,1,25\n"
    (tmp_path / "actual.csv").write_text(HEADER + rows)
    planned = "".join(f"a,b,{start},{start + 100},8,1,10\n" for start in (100, 300, 500))
    run_config = build_run_config(load_text(planned, 'files.actual_contacts = "actual.csv"'))
    expected = [(110, 200), (314, 400), (510, 530), (565, 600)]
    assert list_windows(run_config.plan, run_config.actual) == {"a->b": expected}
    assert list_deviations(run_config) == []


@pytest.mark.parametrize("announced", [False, True])
def test_outage_is_followed_by_one_acquisition(announced):
    faults = [make_fault("a", "s", 40, 50, announced=announced)]
    scenario = make_scenario([("a", "s", 0, 100)], faults=faults, **ONE_ANTENNA)
    planned, actual = {"a->s": [(10, 100)]}, {"a->s": [(10, 40), (60, 100)]}
    expected = [planned, actual if announced else planned, actual]
    assert list_all_windows(scenario) == expected
    assert list_all_windows(rebuild_scenario(build_run_config(scenario))) == expected


def test_fault_refers_to_the_scheduled_pass(load_text):
    fault = '[[faults]]\nkind = "late"\nlink = "a->b"\nat = 0\nduration = 5'
    assert list_all_windows(load_text("a,b,0,100,8,1,10\n", fault))[2] == {"a->b": [(15, 100)]}


def test_sampled_outages_are_followed_by_one_acquisition():
    contacts, options = [("a", "s", 0, 10_000)], {"error_model": ErrorModel(late=1), "seed": 3}
    ((start, end),) = list_all_windows(make_scenario(contacts, **options))[2]["a->s"]
    scenario = make_scenario(contacts, **options, **ONE_ANTENNA)
    for item in (scenario, SampleModel(scenario).build_scenario(Sample(3))):
        assert list_all_windows(item)[2] == {"a->s": [(pytest.approx(start + 10), end)]}


def test_plan_update_reallocates_antennas_and_keeps_acquired_passes():
    kept = [("s", "b", 50, 300), ("c", "b", 0, 300)]
    scenario = make_scenario([("s", "a", 0, 200), *kept], plan_updates=[(100, kept)], **ONE_ANTENNA)
    original = {"s->a": [(10, 200)], "s->b": [(210, 300)], "c->b": [(10, 300)]}
    revised = original | {"s->a": [(10, 100)], "s->b": [(110, 300)]}
    assert list_all_windows(scenario) == [revised, revised, revised, original, revised]


def test_added_time_needs_an_antenna_and_an_acquisition():
    contacts = [("s", "a", 0, 100), ("s", "b", 200, 300)]
    scenario = make_scenario(contacts, actual=contacts, **ONE_ANTENNA)
    added = (AddedContact(0, a * SECOND, b * SECOND, 0) for a, b in ((100, 150), (250, 350)))
    measured = replace(scenario.plan.contacts, rate=np.array([7, 7]))
    (trial,) = list_trials(scenario.settings, [Sample(0)], (Change("", added_contacts=(*added,)),))
    model = build_trial_model(SampleModel(scenario, measured), trial)
    expected = {"s->a": [(10, 150), (310, 350)], "s->b": [(210, 300)]}
    assert list_all_windows(model.scenario) == [expected] * 3
    assert list_windows(model.corrected_plan) == expected
    assert set(model.contacts.rate) == {7}


@pytest.mark.parametrize("actual", [None, [("s", "a", 5, 200), ("s", "b", 120, 900)]])
def test_written_scenario_has_the_same_usable_time(tmp_path, actual):
    scenario = make_scenario(
        [("s", "a", 0, 200), ("s", "b", 50, 900)],
        actual=actual,
        faults=[make_fault("s", "b", 400, 410, announced=True)],
        plan_updates=[(100, [("s", "b", 50, 800)])],
        error_model=ErrorModel(interrupted=1),
        **ONE_ANTENNA,
    )
    added = AddedContact(0, 790 * SECOND, 850 * SECOND, 0)
    scenario = change_scenario(scenario, Change("", added_contacts=(added,)))
    write_files(tmp_path, format_scenario(scenario))
    assert list_all_windows(load_scenario(tmp_path)) == list_all_windows(scenario)


def test_convert_applies_acquisition_once(load_text, tmp_path):
    default = "acquisition_time = 20"
    expected = list_windows(load_text("a,b,0,100,8,1,10\na,b,200,300,8,1,\n", default).plan)
    assert expected == {"a->b": [(10, 100), (220, 300)]}
    plan_file, scenario = map(load_planned_contacts, (tmp_path / "plan.csv", tmp_path))
    assert "acquisition times of 1 contact" in " ".join(format_plan(*plan_file, "ion")[1])
    assert "a contact +220 +300" in format_plan(*scenario, "ion")[0]
    for source in (plan_file, scenario):
        assert list_windows(load_text(format_plan(*source, "csv")[0], default, "").plan) == expected


def test_check_lists_the_losses_and_bounds_the_usable_time(load_text, tmp_path, capsys):
    text = 'nodes = [{name = "s", antennas = 1}, {name = "a"}, {name = "b"}]\nend = 1000\n'
    text += "epoch = 2030-01-01T00:00:00Z\n"
    text += 'flows = [{source = "b", destination = "s", size = 1000, interval = 0.1}]'
    load_text("a,s,0,100,8000,1,10\nb,s,50,200,8000,1,10\na,s,300,305,8000,1,10\n", text)
    status, output = capture_command(capsys, "check", tmp_path)
    output = " ".join(output.split())
    assert status == 0
    assert "at most 90 kB of 10 MB" in output
    assert "b->s 2030-01-01T00:00:50Z 2.5 min 50 s 10 s 60 kB" in output
    assert "loses 50 s ('s' has 1 antenna)" in output
    assert "ends within its acquisition_time of 10 s" in output


def test_run_directory_keeps_the_losses(tmp_path):
    run = create_run(tmp_path, audit_cases.make_handover_run_config())
    table = tabulate_shortened_passes(run.plan, 1)
    assert table.rows == [("relay->earth", "50 s", "2.5 min", "1.5 min", "10 s", "12.5 MB")]
    (callout,) = (item for item in build_run_page(run).callouts if item.title == table.title)
    assert callout.evidence[0].startswith("3 of 3 passes lose 15 MB")


def test_run_directory_with_unenforced_antennas_passes_its_audit(tmp_path):
    scenario = rebuild_scenario(audit_cases.make_handover_run_config())
    scenario = replace(scenario, plan=scenario.plan.get_scheduled_plan(), actual=None)
    run = create_run(tmp_path, build_run_config(scenario, payload_mode="virtual"))
    assert tabulate_shortened_passes(run.plan, 1).rows == []


@pytest.mark.parametrize(
    ("name", "defect", "expected"),
    [
        (
            "find_blocked_time",
            lambda plan, _: subtract_contacts(plan.contacts, plan.contacts),
            {"link.antennas"},
        ),
        ("remove_acquisitions", lambda table, _: table, {"link.acquisition", "link.antennas"}),
    ],
)
def test_audit_detects_a_defective_reduction(monkeypatch, name, defect, expected):
    monkeypatch.setattr(usable_time, name, defect)
    summary = audit_cases.run_and_audit(audit_cases.make_handover_run_config())
    assert audit_cases.list_failed_checks(summary) == expected
