"""Successive changes to a run: their times, their refusal, their audit and their replay."""

from dataclasses import replace
from random import Random

import pytest
from msgspec import structs

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.analysis.audit.run_directory import audit_run, summarize_run
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.report.run_page import build_run_page
from lighttime.cluster.launch.rehearsal_files import write_rehearsal
from lighttime.emulator.in_process import run_in_process
from lighttime.ledger.export import export_ledgers
from lighttime.plan.constants import BULK, EXPEDITED, MINUTE, NORMAL, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.priority_changes import PriorityChange
from lighttime.scenario.changed_files import load_changed_scenario
from lighttime.scenario.changed_input import CHANGED_INPUTS_PATH, ChangedInputs, load_current_input
from lighttime.scenario.commands import Command, read_commands
from lighttime.scenario.in_memory import apply_changes
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import Crash
from lighttime.tuner.export.restrictions import restrict_scenario
from lighttime.tuner.scenario_source import load_scenario_or_run
from tests.support.finished_runs import get_block
from tests.support.random_changes import (
    KINDS,
    find_limit,
    load_random_option,
    make_base,
    make_change,
)
from tests.support.rehearsals import Rehearsal, convert_change, write_commands
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

OUTAGE = {"faults": [{"kind": "outage", "link": "a->b", "end": 4000}]}


def make_relay():
    """Node c is reachable only from 5,000 s on, so the bundles wait at b."""
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 9000, 1e5, 100),
        *make_bidirectional_contacts("b", "c", 5000, 9000, 1e5, 1),
    ]
    flow = make_flow("a", "c", count=60, size=100_000, interval=100, name="science")
    scenario = make_scenario(contacts, [flow])
    return load_changed_scenario(scenario, scenario.settings, [])


@pytest.fixture
def rehearsal(tmp_path):
    rehearsal = Rehearsal(tmp_path / "run", make_relay())
    rehearsal.load_change(1000 * SECOND)
    return rehearsal


def compute_run_digest(run_config):
    return audit_ledgers(run_config, run_in_process(run_config)).digest


def finish_and_export(rehearsal):
    ledgers = {node: [data] for node, data in enumerate(rehearsal.finish_run())}
    export_ledgers(ledgers, rehearsal.directory / "ledger")


@pytest.mark.parametrize("seed", range(6))
def test_successive_changes_have_the_digest_of_the_written_scenario(tmp_path, seed):
    random = Random(seed)
    base = make_base(random)
    if seed % 3 == 2:  # a sample of an option of `whatif`
        base = replace(load_random_option(random, base, 700 * SECOND, KINDS), seed=99)
    rehearsal, applied_count = Rehearsal(tmp_path / "run", base), 0
    for kind in random.sample(KINDS * 2, 2 * len(KINDS)):
        time = rehearsal.time + random.randrange(300, 600) * SECOND
        keys = convert_change(base.plan, make_change(random, base.plan, time, [kind]))
        try:
            command = rehearsal.apply_change(keys, random.choice([None, f"{time} ns"]))
        except InputError:
            continue
        applied_count += 1
        rehearsal.load_change(random.choice([rehearsal.time, command.load_limit]))
    summary = audit_ledgers(rehearsal.run_config, rehearsal.finish_run())
    assert applied_count >= 4 and summary.violations == []
    assert write_rehearsal(rehearsal.directory, tmp_path / "out") == []
    written = build_run_config(load_scenario(tmp_path / "out"), payload_mode="virtual")
    assert compute_run_digest(written) == summary.digest


@pytest.mark.parametrize(
    ("keys", "min_lead", "max_lead"),
    [
        ({"settings": {"routing": {"algorithm": "sabr"}}}, 0, 2),
        (OUTAGE, 60, 70),
        ({"faults": [{"kind": "crash", "node": "b", "duration": 60}]}, 160, 170),
    ],
)
def test_change_without_a_time_is_as_early_as_possible(rehearsal, keys, min_lead, max_lead):
    command = rehearsal.apply_change(keys)
    assert min_lead * SECOND < command.time - rehearsal.time < max_lead * SECOND
    with pytest.raises(InputError, match="changes the past"):
        rehearsal.apply_change(keys | {"at": command.time // SECOND - 1}, None)


def test_changes_of_one_pause_get_successive_times(rehearsal):
    first, second = (
        rehearsal.apply_change({"settings": [f"timers.margin={count}s"]}) for count in (5, 6)
    )
    assert second.time == first.time + SECOND


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({}, "changes nothing"),
        ({"options": [OUTAGE, OUTAGE]}, r"expected one \[\[options\]\]"),
        (OUTAGE | {"at": 900}, "changes the past"),
        (OUTAGE | {"at": 1030}, r"make its times at least 3\d s later"),
        (OUTAGE | {"at": 10**5}, "before the plan's end"),
        ({"cancel": [{"link": "a<->b", "start": 500}]}, "changes the past"),
        ({"cancel": [{"link": "a<->x"}]}, "unknown node 'x'"),
        ({"cancel": [{"link": "b<->c", "end": 4000}]}, "no planned contact"),
        ({"products": [{"flow": "nothing", "drop": True}]}, "unknown flow"),
        ({"products": [{"flow": "science", "drop": True}], "at": 7000}, "cannot be dropped"),
        ({"settings": {"max_bundle_size": "1 kB"}}, "cannot change during a run"),
        ({"settings": ["hops.x*.max_sessions=2"]}, "matches no"),
        (
            {
                "add_contacts": [
                    {"source": "a", "destination": "c", "start": 3000, "end": 4000}
                    | {"rate": "1 kbit/s", "delay": 1}
                ]
            },
            "a live run cannot add one",
        ),
    ],
)
def test_refused_change_has_no_effect(rehearsal, keys, message):
    with pytest.raises(InputError, match=message):
        rehearsal.apply_change(keys)
    assert [path.name for path in rehearsal.directory.iterdir()] == ["input"]


def test_change_may_precede_an_earlier_command_unless_it_invalidates_it(rehearsal):
    drop = {"products": [{"flow": "science", "drop": True}]}
    rehearsal.apply_change(drop, "5000 s")
    with pytest.raises(InputError, match="invalidates the change at 83 min 20 s"):
        rehearsal.apply_change(drop)
    with pytest.raises(InputError, match="another change takes effect at 83 min 20 s"):
        rehearsal.apply_change({"settings": ["timers.margin=5s"]}, "5000 s")
    command = rehearsal.apply_change(OUTAGE)
    times = [branch.source.time for branch in rehearsal.run_config.scripted_changes]
    assert times == [command.time, 5000 * SECOND]


def test_command_names_no_file_and_its_input_is_built_again(rehearsal, tmp_path):
    rows = "b,c,3000,3500,1e5,1\nc,b,3000,3500,1e5,1\n"
    (tmp_path / "extra.csv").write_text(f"source,destination,start,end,rate (bit/s),delay\n{rows}")
    (path := tmp_path / "changes.toml").write_text('[[options]]\nadd_contacts = "extra.csv"\n')
    rehearsal.apply_change(path)
    (tmp_path / "extra.csv").unlink()
    (damaged_path,) = (rehearsal.directory / CHANGED_INPUTS_PATH).glob("*/actual_start.npy")
    damaged_path.unlink()
    rebuilt = load_current_input(rehearsal.directory)
    assert 3000 * SECOND in rebuilt.actual.start
    assert find_limit(rehearsal.run_config, rebuilt) == rebuilt.plan.end


def test_changed_input_shares_the_unchanged_objects_of_the_base(rehearsal):
    command = rehearsal.apply_change({"products": [{"flow": "science", "priority": "bulk"}]})
    inputs = ChangedInputs(rehearsal.directory)
    base, changed = inputs.base, inputs.find_input([command.change])
    assert changed.plan.nodes is base.plan.nodes
    assert changed.scripted_changes[0].source.flows[0] is base.plan.flows[0]
    assert changed.revisions[0].routing_tables is base.routing_tables
    assert [flow.name for flow in changed.plan.flows] == ["science", "science (as bulk)"]


def test_input_after_an_outage_has_files_for_only_the_actual_contacts(rehearsal):
    command = rehearsal.apply_change({"faults": [{"kind": "outage", "link": "a->b", "end": 3000}]})
    inputs = ChangedInputs(rehearsal.directory)
    base, changed = inputs.base, inputs.find_input([command.change])
    assert changed.plan.flows is base.plan.flows
    assert changed.plan.contacts.start is base.plan.contacts.start
    assert changed.scripted_changes[0].source.contacts.end is base.plan.contacts.end
    paths = (rehearsal.directory / CHANGED_INPUTS_PATH).glob("*/*_*.npy")
    assert {path.name.partition("_")[0] for path in paths} == {"actual"}


def test_network_of_an_export_has_the_plan_and_forecast_after_all_changes(rehearsal):
    rule = {"flow": "science", "priority": "bulk"}
    rehearsal.apply_change({"cancel": [{"link": "a<->b", "end": 3000}], "products": [rule]})
    scenario = restrict_scenario(load_scenario_or_run(rehearsal.directory), has_priorities=False)
    run_config = build_run_config(scenario, payload_mode="virtual")
    assert {flow.priority for flow in run_config.plan.flows} == {NORMAL}
    assert audit_ledgers(run_config, run_in_process(run_config)).has_passed


def test_drop_keeps_the_accepted_products(rehearsal):
    rehearsal.apply_change({"products": [{"flow": "science", "drop": True}]})
    assert "skips 11 products" in rehearsal.warnings[0]
    rehearsal.load_change(rehearsal.time)
    summary = audit_ledgers(rehearsal.run_config, rehearsal.finish_run())
    assert summary.has_passed and summary.bytes.delivered == 11 * 100_000


def test_stored_products_follow_each_new_priority(rehearsal):
    run_configs = []
    for index, name in enumerate(("expedited", "bulk", "normal")):
        rule = {"flow": "science", "priority": name}
        rehearsal.apply_change({"products": [rule]}, f"{2000 + 1000 * index} s")
        run_configs.append(rehearsal.run_config)
    first_changes = [item.priority_changes[0] for item in rehearsal.run_config.scripted_changes]
    assert first_changes == [PriorityChange(0, 0, 20, item) for item in (EXPEDITED, BULK, NORMAL)]
    rehearsal.load_change(rehearsal.time)
    assert audit_ledgers(rehearsal.run_config, rehearsal.finish_run()).has_passed
    violations = audit_ledgers(run_configs[2], run_in_process(run_configs[1])).violations
    assert "priority.mislabeled" in str(violations)


@pytest.mark.parametrize(
    "keys",
    [
        OUTAGE,
        {"cancel": [{"link": "b<->c", "end": 6000}]},
        {"faults": [{"kind": "crash", "node": "b", "duration": 600}]},
        {"products": [{"flow": "science", "drop": True}]},
        {"products": [{"flow": "science", "priority": "bulk"}]},
    ],
)
def test_audit_fails_if_the_nodes_ignored_a_command(rehearsal, keys):
    rehearsal.apply_change(keys)
    finish_and_export(rehearsal)
    assert not summarize_run(rehearsal.directory).has_passed
    write_commands(rehearsal.directory, [])
    assert summarize_run(rehearsal.directory).has_passed


def test_audit_fails_if_a_command_is_removed_or_edited(rehearsal):
    contacts = [
        {"source": source, "destination": destination, "start": 3000, "end": 3500}
        | {"rate": "100 kbit/s", "delay": 1}
        for source, destination in ("bc", "cb")
    ]
    command = rehearsal.apply_change({"add_contacts": contacts})
    rehearsal.load_change(rehearsal.time)
    finish_and_export(rehearsal)
    assert summarize_run(rehearsal.directory).has_passed
    later_change = command.change.replace(str(3000 * SECOND), str(3400 * SECOND))
    for commands in ([], [structs.replace(command, change=later_change)]):
        write_commands(rehearsal.directory, commands)
        assert not summarize_run(rehearsal.directory).has_passed


def test_report_lists_and_marks_every_command(rehearsal):
    command = rehearsal.apply_change(OUTAGE | {"name": "<b>storm"})
    rehearsal.load_change(rehearsal.time)
    others = [Command("pause", 500 * SECOND), Command("continue", 500 * SECOND)]
    write_commands(rehearsal.directory, [*others, *read_commands(rehearsal.directory)])
    finish_and_export(rehearsal)
    audit_run(rehearsal.directory)
    page = build_run_page(FinishedRun(rehearsal.directory))
    texts = [row[-1] for row in get_block(page, "Commands").rows]
    assert texts == ["pause", "continue", "apply <b>storm: outage fault of a->b until T+1:06:40"]
    first, second = get_block(page, "Contacts").layout["annotations"]
    assert (first["text"], second["text"]) == ("1, 2", "3")
    assert second["x"] == pytest.approx(command.time / MINUTE, abs=0.001)
    assert "&lt;b&gt;" in second["hovertext"]


def test_option_branches_after_the_changes_of_a_run(rehearsal):
    rehearsal.apply_change({"faults": [{"kind": "crash", "node": "b", "duration": 60}]}, "2000 s")
    scenario = load_scenario_or_run(rehearsal.directory)
    for at in (None, "2000 s"):
        with pytest.raises(InputError, match="has a change at 33 min 20 s"):
            apply_changes(scenario, at, **OUTAGE)
    contact = {"source": "a", "destination": "c", "start": 3500, "end": 4000, "delay": 1}
    option = apply_changes(
        scenario, "3000 s", add_contacts=[contact | {"rate": "1 kbit/s"}], **OUTAGE
    )
    run_config = build_run_config(load_changed_scenario(option, option.settings, []), seed=7)
    assert run_config.crashes == [Crash(1, 2000 * SECOND, MINUTE)]
    assert audit_ledgers(run_config, run_in_process(run_config)).has_passed
