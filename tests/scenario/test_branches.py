"""A change holds from its time on: no ledger shows it earlier, and samples stay paired."""

from dataclasses import replace
from random import Random

import numpy as np
import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.ledger import schema
from lighttime.plan.constants import MILLISECOND, SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.change_types import NewContact
from lighttime.scenario.changes import Change, change_scenario
from lighttime.scenario.intervals import subtract_contacts
from lighttime.scenario.model import ErrorModel
from lighttime.scenario.rebuild import rebuild_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config_files import load_run_config, save_run_config
from lighttime.scenario.schema import CancellationTable, ProductTable
from tests.emulator.test_state_pickle import run_with_restores
from tests.support.random_changes import (
    ERROR_MODEL,
    KINDS,
    convert_to_named_list,
    load_random_option,
    make_base,
)
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


def replay_scenario(scenario, seed):
    run_config = build_run_config(scenario, seed=seed, payload_mode="virtual")
    return run_config, run_in_process(run_config)


def select_past(run_config, ledgers, time):
    """Return each node's records before `time`, less those that the digest omits.

    A link is given by its receiver, because an added link shifts the indexes.
    """
    records = []
    for ledger in ledgers:
        rows = np.frombuffer(ledger, np.int64).reshape(-1, schema.ROW_WIDTH)
        rows = rows[(rows[:, 0] < time) & (rows[:, 1] != schema.RECEIVE)]
        is_burst = rows[:, 1] == schema.TRANSMIT
        rows[is_burst, 2] = run_config.plan.link_destination[rows[is_burst, 2]]
        records.append(rows.tolist())
    return records


@pytest.mark.parametrize("seed", [*range(10), 263])  # 263 extends a pass that waited for an antenna
def test_random_changes_keep_the_ledger_before_their_time(seed):
    random = Random(seed)
    base = make_base(random)
    flow = random.choice(base.plan.flows)
    boundaries = base.plan.contacts.start[base.plan.contacts.start > 0]
    time = random.choice([random.randrange(200, 900) * SECOND, flow.get_time(3), *boundaries[:1]])
    expected = select_past(*replay_scenario(base, base.seed), time)
    for index, kinds in enumerate([[], *([kind] for kind in KINDS), KINDS]):
        option = load_random_option(random, base, int(time), kinds)
        run_config, ledgers = replay_scenario(option, base.seed + 1 + index)
        assert select_past(run_config, ledgers, time) == expected, option.branch.change
        assert not audit_ledgers(run_config, ledgers).violations, option.branch.change


def test_past_seed_without_a_change_repeats_the_scenario():
    base = make_base(Random(1))
    option = change_scenario(base, Change("", time=400 * SECOND))
    expected = replay_scenario(base, base.seed)[1]
    assert replay_scenario(option, base.seed)[1] == expected
    assert replay_scenario(option, base.seed + 1)[1] != expected


def test_saved_run_checkpoints_and_rebuilt_scenario_keep_the_branch(tmp_path):
    random = Random(2)
    option = load_random_option(random, make_base(random), 300 * SECOND, KINDS)
    run_config, expected = replay_scenario(option, 7)
    save_run_config(run_config, tmp_path)
    saved = load_run_config(tmp_path)
    assert run_in_process(saved) == expected
    assert run_with_restores(saved, [299 * SECOND, 301 * SECOND]) == expected
    assert replay_scenario(rebuild_scenario(saved), 7)[1] == expected


def make_passes():
    contacts = [
        contact
        for start in range(0, 40_000, 1000)
        for relay in ("b", "c")
        for contact in make_bidirectional_contacts(relay, "d", start, start + 600, 1e6, 1, 0.05)
    ]
    flows = [make_flow("c", "d", count=200, size=100_000, interval=100)]
    return make_scenario(contacts, flows, nodes="abcd", error_model=ERROR_MODEL)


def test_other_contacts_keep_their_damage_and_losses():
    base, time = make_passes(), 5300 * SECOND
    change = Change(
        "",
        time=time,
        cancellations=(CancellationTable("b->d", None, 8100 * SECOND, 9200 * SECOND),),
        new_contacts=(
            NewContact(0, 1, 0, time, time + SECOND, 10**6, SECOND),  # renumbers all links
            NewContact(1, 3, 0, 11_900 * SECOND, 12_000 * SECOND, 10**6, SECOND),
        ),
    )
    actual_tables = []
    for seed in range(1, 4):
        (first, first_ledgers), (second, second_ledgers) = (
            replay_scenario(change_scenario(base, item), seed)
            for item in (Change("", time=time), change)
        )
        moved = replace(second.actual, offsets=second.actual.offsets[1:] - second.actual.offsets[1])
        for name in ("start", "end", "rate", "delay", "loss", "burst"):
            moved = replace(moved, **{name: getattr(moved, name)[second.actual.offsets[1] :]})
        removed, added = (
            subtract_contacts(first.actual, moved),
            subtract_contacts(moved, first.actual),
        )
        assert not removed.link.any() and not added.link.any()
        assert all(8100 * SECOND <= end <= 9200 * SECOND for end in removed.end)
        assert all(11_900 * SECOND <= end <= 12_000 * SECOND for end in added.end)
        first_rows, second_rows = (
            np.frombuffer(ledgers[2], np.int64).reshape(-1, schema.ROW_WIDTH)
            for ledgers in (first_ledgers, second_ledgers)
        )
        first_reports, second_reports = (
            rows[(rows[:, 1] == schema.FEEDBACK) & (rows[:, 0] < time)].tolist()
            for rows in (first_rows, second_rows)
        )
        assert first_reports == second_reports and any(row[7] for row in first_reports)
        actual_tables.append(first.actual.end.tolist())
    assert actual_tables[0] != actual_tables[1] != actual_tables[2]


def test_outage_in_progress_continues_in_every_sample():
    base = replace(make_passes(), error_model=ErrorModel(lost=0.5))
    lost = subtract_contacts(base.plan.contacts, build_run_config(base).actual)
    link, start, end = lost.link[3], lost.start.item(3), lost.end.item(3)
    option = change_scenario(base, Change("", time=(start + end) // 2))
    for seed in range(1, 9):
        actual = build_run_config(option, seed=seed).actual
        assert not ((actual.link == link) & (actual.start < end) & (actual.end > start)).any()


def test_immutable_setting_is_refused_by_name():
    change = Change("", assignments=("nodes.c.storage=1GB",), time=SECOND)
    with pytest.raises(InputError, match=r"nodes\.c\.storage cannot change during a run"):
        build_run_config(change_scenario(make_passes(), change))


def test_parallel_link_is_refused_after_plan_time_0():
    base = make_scenario([("a", "b", 0, 9, 1e6, 1, 0, "ka"), ("b", "a", 0, 9, 1e6, 1, 0, "x")])
    contacts = (NewContact(0, 1, 1, 5 * SECOND, 6 * SECOND, 10**6, SECOND),)
    changed = change_scenario(base, Change("", time=0, new_contacts=contacts))
    assert len(changed.plan.find_links(0, 1)) == 2
    with pytest.raises(InputError, match="a parallel link cannot be added"):
        change_scenario(base, Change("", time=SECOND, new_contacts=contacts))


@pytest.mark.parametrize(("before", "after"), [("balanced", "sabr"), ("cgr", "balanced")])
def test_next_router_gets_the_products_that_the_first_could_not_send(before, after):
    contacts = [
        *make_bidirectional_contacts("a", "b", 100, 150),
        *make_bidirectional_contacts("a", "b", 1000, 1050),
    ]
    flows = [make_flow("a", "b", count=10, size=4_000_000)]
    settings = [f"routing.algorithm={before}", "max_bundle_size=500 kB"]
    base = make_scenario(contacts, flows, settings=settings, end=3000)
    added = [
        NewContact(*ends, 0, 2000 * SECOND, 2900 * SECOND, 10**6, SECOND)
        for ends in [(0, 1), (1, 0)]
    ]
    change = Change("", (f"routing.algorithm={after}",), time=120 * SECOND, new_contacts=(*added,))
    summary = audit_ledgers(*replay_scenario(change_scenario(base, change), 1))
    assert summary.has_passed and summary.is_fully_delivered


def test_added_short_link_reserves_storage_for_each_block_because_it_has_no_input_buffer():
    contacts = [
        *make_bidirectional_contacts("a", "c", 0, 10, 1e6, 0.01),
        *make_bidirectional_contacts("b", "c", 0, 10, 1e6, 100),
    ]
    flows = [make_flow(source, "c", count=1, size=30_000, start=1000) for source in "ab"]
    base = make_scenario(contacts, flows, nodes="abc", end=3000)
    added = [
        NewContact(*ends, 0, 1000 * SECOND, 2000 * SECOND, 10**6, 10 * MILLISECOND)
        for ends in [(0, 2), (2, 0), (1, 2), (2, 1)]
    ]
    option = change_scenario(base, Change("", time=500 * SECOND, new_contacts=(*added,)))
    run_config, ledgers = replay_scenario(option, 1)
    assert run_config.plan.nodes[2].input_buffer_count == 1
    rows = np.frombuffer(ledgers[2], np.int64).reshape(-1, schema.ROW_WIDTH)
    reservations = rows[(rows[:, 1] == schema.RESERVE) & (rows[:, 4] > 0)]
    stores = rows[rows[:, 1] == schema.STORE]
    reserved_durations = [
        stores[stores[:, 7] == peer, 0][0] - reservations[reservations[:, 2] == peer, 0][0]
        for peer in (0, 1)
    ]
    assert reserved_durations[0] == 0 and reserved_durations[1] > 200 * MILLISECOND


@pytest.mark.parametrize("algorithm", ["balanced", "sabr"])
@pytest.mark.parametrize("relay_pass_start", [100, 1200])
@pytest.mark.parametrize("crash_times", [(), (800,), (990, 1100)])
def test_stored_product_leaves_first_once_it_is_expedited(algorithm, relay_pass_start, crash_times):
    """At the branch, the products are at the relay or at their source. One fits in each pass."""
    contacts = make_bidirectional_contacts("a", "b", relay_pass_start, relay_pass_start + 200, 1e6)
    for start in range(2000, 9000, 1000):
        contacts += make_bidirectional_contacts("b", "c", start, start + 100, 1e5)
    flows = [make_flow("a", "c", count=5, size=1_000_000)]
    crashes = [(node, time, 20) for time in crash_times for node in "ab"]
    settings = [f"routing.algorithm={algorithm}", "max_bundle_size=300 kB"]
    base = make_scenario(
        contacts, flows, nodes="abc", crashes=crashes, settings=settings, end=10_000
    )
    flow = convert_to_named_list(base.plan.flows[0], base.plan.end)
    base = replace(base, plan=replace(base.plan, flows=[flow]))
    first_numbers = []
    for rules in [(), (ProductTable(name="*-04", priority="expedited"),)]:
        option = change_scenario(base, Change("", time=1000 * SECOND, products=rules))
        run_config, ledgers = replay_scenario(option, 1)
        summary = audit_ledgers(run_config, ledgers)
        assert summary.has_passed and summary.is_fully_delivered
        rows = np.frombuffer(ledgers[2], np.int64).reshape(-1, schema.ROW_WIDTH)
        first_numbers.append(rows[rows[:, 1] == schema.DELIVER][0, 3])
    assert first_numbers == [0, 4]
    change = Change("", ("timers.margin=2s",), time=1000 * SECOND)
    unchanged = replay_scenario(change_scenario(base, change), 1)[1]
    assert "priority.mislabeled" in str(audit_ledgers(run_config, unchanged).violations)
