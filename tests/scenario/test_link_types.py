"""Efficiency, loss and antennas per link type, shared antennas, and linear delays."""

import json
from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from lighttime import InputError, apply_changes, build_scenario, load_scenario, save_scenario
from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.ledger import schema
from lighttime.links.channel import DatagramChannel
from lighttime.plan.constants import MILLISECOND, SECOND
from lighttime.scenario.contact_list import list_table_contacts
from lighttime.scenario.formats.hdtn import format_hdtn
from lighttime.scenario.intervals import find_passes
from lighttime.scenario.resolve import build_run_config
from lighttime.tuner.export.ion_contacts import list_ion_contacts
from lighttime.tuner.export.restrictions import restrict_scenario
from tests.support.records import RecordedRun


def make_row(source, destination, start, end, band="x", rate="1 Mbit/s", delay=1, **columns):
    row = {"source": source, "destination": destination, "start": start, "end": end}
    return row | {"rate": rate, "delay": delay, "band": band} | columns


def list_passes(scenario):
    plan, passes = scenario.plan, find_passes(scenario.plan.contacts)
    names = map(plan.format_link, passes.link)
    return sorted(zip(names, passes.start // SECOND, passes.end // SECOND, strict=True))


def test_efficiency_and_loss_apply_to_every_file_and_survive_saving(tmp_path):
    rows = [make_row("a", "b", 0, 100), make_row("a", "b", 0, 100, "uhf", loss=0.2)]
    scenario = build_scenario(
        rows,
        actual_contacts=rows,
        candidate_passes=[make_row("a", "b", 300, 400)],
        link_types={"x": {"efficiency": "87.5%", "loss": 0.01}, "uhf": {"loss": 0.1}},
        faults=[{"kind": "change", "link": "a->b", "rate": "100 kbit/s"}],
        end=1000,
    )
    scenario = apply_changes(scenario, add_contacts=[make_row("a", "b", 200, 300, rate="8 kbit/s")])
    save_scenario(scenario, tmp_path)
    assert ",1000000,1.000,x," in (tmp_path / "planned_contacts.csv").read_text()
    for item in scenario, load_scenario(tmp_path):
        for table in item.plan.contacts, item.actual:
            assert table.rate.tolist() == [1_000_000, 875_000, 7000]
            assert table.loss.tolist() == [0.2, 0.01, 0.01]
        assert [(fault.links, fault.rate) for fault in item.faults] == [([0], 10**5), ([1], 87_500)]
        assert item.candidate_contacts[0].rate == 875_000


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"link_types": {"X": {"efficiency": 0.5}}}, "did you mean 'x'"),
        ({"link_types": {"x": {"efficiency": 0}}}, "efficiency: invalid value"),
        ({"link_types": {"x": {"efficiency": 87}}}, "not a probability"),
        ({"nodes": [{"name": "a", "antennas": {"x": 0}}, {"name": "b"}]}, "antennas: invalid"),
        ({"nodes": [{"name": "a", "receivers_per_antenna": 2}, {"name": "b"}]}, "needs `antennas`"),
    ],
)
def test_invalid_keys_are_refused(keys, message):
    with pytest.raises(InputError, match=message):
        build_scenario([make_row("a", "b", 0, 100)], **keys)


def build_star(rows, **hub_keys):
    nodes = [{"name": "hub", **hub_keys}, *({"name": name} for name in "abc")]
    ends = sorted({(row["source"], row["destination"]) for row in rows})
    flows = [
        {"source": source, "destination": destination, "size": "20 MB", "count": 1}
        for source, destination in ends
    ]
    return build_scenario(rows, nodes=nodes, flows=flows, end=1000)


BANDS = [make_row("hub", "a", 0, 100), make_row("b", "hub", 10, 110, "uhf")]
BANDS += [make_row("hub", "c", 20, 120, "ka")]


@pytest.mark.parametrize(
    ("antennas", "starts"),
    [
        (1, [99, 0, 111]),
        ({"uhf": 1, "*": 1}, [10, 0, 100]),
        ({"*": 1, "uhf": 1, "k*": 1}, [10, 0, 20]),
        ({"x": 1}, [10, 0, 20]),
    ],
)
def test_link_types_compete_only_for_their_own_antennas(antennas, starts):
    assert [start for _, start, _ in list_passes(build_star(BANDS, antennas=antennas))] == starts


SHARED = [make_row(name, "hub", 0, 100) for name in "abc"]
SHARED += [make_row("hub", "a", 1, 50), make_row("hub", "b", 1, 101)]


def test_antenna_receives_several_neighbors_and_transmits_to_one():
    scenario = build_star(SHARED, antennas=1, receivers_per_antenna=2)
    expected = [("a->hub", 0, 100), ("b->hub", 0, 100), ("hub->a", 1, 50), ("hub->b", 50, 101)]
    assert list_passes(scenario) == expected


@pytest.mark.parametrize(
    ("rows", "keys", "stricter_keys"),
    [
        (BANDS, {"antennas": {"uhf": 1, "*": 1}}, {"antennas": {"*": 1}}),
        (SHARED, {"antennas": 1, "receivers_per_antenna": 3}, {"receivers_per_antenna": 2}),
        (SHARED, {"antennas": 3}, {"antennas": 1, "receivers_per_antenna": 3}),
    ],
)
def test_audit_counts_each_kind_of_antenna(rows, keys, stricter_keys):
    config = build_run_config(build_star(rows, **keys), payload_mode="virtual")
    ledgers = RecordedRun(config).ledgers
    assert audit_ledgers(config, ledgers).violations == []
    hub, *others = config.plan.nodes
    plan = replace(config.plan, nodes=[structs.replace(hub, **stricter_keys), *others])
    violations = audit_ledgers(replace(config, plan=plan), ledgers).violations
    assert {item.check for item in violations} == {"link.antennas"}


@pytest.mark.parametrize(
    ("delay", "end_delay", "duration"),
    [(600, 601.4, 28_800), (600, 598.6, 28_800), (0.009, 0.002, 300), (2, 30, 200), (1, 1.0004, 9)],
)
@pytest.mark.parametrize("is_receive_time", [False, True])
def test_steps_follow_the_linear_delay(delay, end_delay, duration, is_receive_time):
    times = 1000 + delay * is_receive_time, 1000 + duration + end_delay * is_receive_time
    row = make_row("a", "b", *times, delay=delay, end_delay=end_delay)
    files = {"time_reference": "b"} if is_receive_time else {}
    table = build_scenario([row], files=files).plan.contacts
    passes = find_passes(table)
    assert [*passes.start, *passes.end] == [1000 * SECOND, (1000 + duration) * SECOND]
    for bounds in table.start, table.end:
        expected = delay * SECOND + (bounds - 1000 * SECOND) * (end_delay - delay) / duration
        assert (np.abs(table.delay - expected) <= np.maximum(MILLISECOND, expected / 1e4)).all()


def build_approach(**keys):
    """The delay drops by steps of 60 ms, in which five segments are sent."""
    rows = [make_row(*ends, 0, 2000, delay=600, end_delay=599) for ends in ("ab", "ba")]
    flow = {
        "source": "a",
        "destination": "b",
        "size": "2 kB",
        "interval": "20 ms",
        "start": 100,
        "end": 130,
    }
    settings = {"ltp": {"aggregation_time": 0}}
    return build_scenario(rows, flows=[flow], settings=settings, **keys)


@pytest.mark.parametrize("has_linear_delays", [True, False])
def test_falling_delay_reorders_nothing(has_linear_delays):
    scenario = build_approach()
    plan = replace(scenario.plan, has_linear_delays=has_linear_delays)
    config = build_run_config(replace(scenario, plan=plan), payload_mode="virtual")
    run = RecordedRun(config)
    assert audit_ledgers(config, run.ledgers).violations == []
    records = run.select_records(schema.RECEIVE, node="b")
    ends, arrivals = np.array([(item.end, item.arrival) for item in records]).T
    assert (np.diff(ends) > 0).all() == has_linear_delays
    assert np.abs(arrivals - ends - (600 * SECOND - ends / 2000)).max() <= 60 * MILLISECOND

    channel = DatagramChannel(config, 0, 1000 * SECOND)
    due_times = [channel.transmit_datagram(0, 1400)[2] for _ in range(12_000)]
    assert (np.diff(due_times) >= 0).all() == has_linear_delays


def test_linear_delays_survive_saving_and_export_as_whole_contacts(tmp_path):
    scenario = build_approach(link_types={"x": {"efficiency": 0.5}})
    save_scenario(scenario, tmp_path)
    plan = load_scenario(tmp_path).plan
    assert plan.has_linear_delays
    assert np.array_equal(plan.contacts.delay, scenario.plan.contacts.delay)
    contacts = [item for item in list_ion_contacts(plan) if item.source == "1"]
    assert [(item.delay // SECOND, item.rate) for item in contacts] == [(600, 5e5), (599, 5e5)]
    assert (contacts[0].end, contacts[1].end) == (contacts[1].start, 2000 * SECOND)


def test_exports_keep_the_larger_of_two_parallel_contacts_whole():
    rows = [make_row("a", "b", 0, 900, delay=0.01, end_delay=0.1)]
    rows += [make_row("a", "b", 100, 400, "uhf", "500 kbit/s", 0.01)]
    scenario = build_scenario(rows)
    assert list_passes(restrict_scenario(scenario, True)) == [("a->b (x)", 0, 900)]
    plan = scenario.plan
    (contact,) = json.loads(format_hdtn(list_table_contacts(plan, plan.contacts), plan.nodes)[0])[
        "contacts"
    ]
    assert (contact["startTime"], contact["endTime"], contact["rateBitsPerSec"]) == (0, 900, 10**6)


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"end": -1, "end_delay": 2}, "without an end"),
        ({"end_delay": 1000}, "check the units"),
        ({"end_delay": -3}, "negative"),
    ],
)
def test_invalid_end_delay_is_refused(columns, message):
    with pytest.raises(InputError, match=message):
        build_scenario([make_row("a", "b", 0, 100) | columns])


def test_added_linear_delay_needs_the_key():
    rows, added = [make_row("a", "b", 0, 100)], [make_row("a", "b", 200, 300, end_delay=1.01)]
    with pytest.raises(InputError, match="linear_delays = true"):
        apply_changes(build_scenario(rows, end=400), add_contacts=added)
    scenario = apply_changes(build_scenario(rows, end=400, linear_delays=True), add_contacts=added)
    assert len(scenario.plan.contacts.start) > 10


def test_ranges_and_empty_cells_give_the_end_delay(tmp_path):
    (path := tmp_path / "plan.csv").write_text(
        "from,to,start,end,rate (kbit/s),Start Range (km),Stop Range (km)\n"
        "a,b,0,600,8,2997.92458,899.377374\nb,a,0,600,8,2997.92458,\n"
    )
    table = build_scenario(path).plan.contacts
    assert table.delay[[0, -2, -1]] / MILLISECOND == pytest.approx([9.5, 3.5, 10], abs=0.1)
