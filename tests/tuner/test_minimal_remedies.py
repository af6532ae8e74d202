"""Remedies are minimal, concern the traffic that missed, and hold in the user's own files."""

import re
import time
from functools import partial
from random import Random

import pytest

from lighttime.analysis.explain.attribution import attribute_misses
from lighttime.analysis.explain.remedies import describe_remedies
from lighttime.cli.remedies import find_remedies
from lighttime.plan.constants import SECOND
from lighttime.replay import missed_traffic
from lighttime.replay.runner import InlineExecutor, OutOfTimeError
from lighttime.replay.simulation import ReplayLimits, measure_replay
from lighttime.scenario.changed_files import list_request_lines
from lighttime.scenario.changes import AddedContact, Change, RemedyReport, change_scenario
from lighttime.scenario.intervals import find_passes
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import ErrorModel
from lighttime.scenario.resolve import build_run_config
from lighttime.tuner.output.text import list_verdicts
from lighttime.tuner.remedies import replay, sizes
from lighttime.tuner.remedies.pass_requests import PassRequests
from lighttime.tuner.remedies.reduction import EXTENSION_GROUP, reduce_remedy
from tests.support.finished_runs import create_run
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
    make_scenario,
)
from tests.support.tuning import replay_scenario
from verification.minimal_remedies import PlanCheck
from verification.remedies.plans import PlanFiles, generate_plan


@pytest.fixture
def advise(tmp_path, monkeypatch):
    """Return a function that gives the `RemedyReport` of a scenario's run, and its text."""
    try_inline = partial(replay.try_remedies, job_count=1, executor=InlineExecutor())
    monkeypatch.setattr(replay, "try_remedies", try_inline)

    def report_run(scenario):
        run = create_run(tmp_path / "run", build_run_config(scenario, payload_mode="virtual"))
        report = find_remedies(run, 600)
        return report, "\n".join(describe_remedies(run, report, []))

    return report_run


def list_assignments(changes):
    return [item for change in changes for item in change.assignments]


def reduce_keys(count, is_sufficient):
    changes = (Change("", tuple(map(str, range(count)))),)
    reduction = reduce_remedy(
        changes, lambda _, new, others: is_sufficient({*map(int, list_assignments(new))})
    )
    return {*map(int, list_assignments(reduction.changes))}, reduction.is_minimal


@pytest.mark.parametrize("seed", range(20))
def test_no_part_can_be_dropped_even_if_the_criterion_is_not_monotonic(seed):
    def is_sufficient(keys):
        return len(keys) == 12 or Random(f"{seed} {sorted(keys)}").random() < 0.4

    keys, is_minimal = reduce_keys(12, is_sufficient)
    assert is_minimal and is_sufficient(keys)
    assert len(keys) == 1 or not any(is_sufficient(keys - {key}) for key in keys)


def test_two_of_400_parts_take_few_replays():
    calls = []
    assert reduce_keys(400, lambda keys: calls.append(0) or keys >= {7, 301}) == ({7, 301}, True)
    assert len(calls) < 40


def test_interrupted_reduction_keeps_its_progress_and_is_not_minimal():
    def is_sufficient(keys):
        if len(keys) < 4:
            raise OutOfTimeError
        return 0 in keys

    assert reduce_keys(16, is_sufficient) == ({0, 1, 2, 3}, False)


@pytest.mark.parametrize(
    ("bin_count", "last", "hops"), [(1000, 4, [(0, 1)]), (4, 5, [(0, 1), (1, 2)])]
)
def test_outcome_has_the_missed_submissions_and_their_hops(monkeypatch, bin_count, last, hops):
    monkeypatch.setattr(missed_traffic, "MAX_BIN_COUNT", bin_count)
    contacts = make_bidirectional_contacts("a", "b", 0, 2000) + make_bidirectional_contacts(
        "b", "c", 0, 2000
    )
    flow = make_flow("a", "c", count=10, interval=100, lifetime=90)
    faults = [make_fault("a", "b", start, start + 95) for start in (300, 400)]
    run_config = make_run_config(contacts, [flow], faults=faults)
    outcome = measure_replay(run_config, ReplayLimits()).outcome
    assert outcome.missed_ranges == [missed_traffic.MissedRange(0, 3, last, hops)]


def make_late_product_scenario():
    """Busy rovers have 60 passes. One urgent product does not fit the pass before its deadline."""
    contacts = [
        row
        for index, rover in enumerate(["busy1", "busy2", "quiet"])
        for start in range(index * 200, 20_000, 1000)
        for row in make_bidirectional_contacts(rover, "earth", start, start + 100, 16_000)
    ]
    flows = [
        make_flow(rover, "earth", count=15, size=100_000, interval=1000, lifetime=9000)
        for rover in ("busy1", "busy2")
    ]
    flows.append(make_flow("quiet", "earth", name="urgent", size=300_000, start=7300, deadline=500))
    return make_scenario(contacts, flows)


def test_report_requests_one_pass_on_the_route_of_the_late_product(advise):
    report, text = advise(make_late_product_scenario())
    assert "Best: extend the pass earth<->quiet at 2 h 3 min 20 s by 100 s." in text
    assert (report.is_minimal, report.best.late_count) == (True, 0)


def test_tune_requests_one_pass_on_the_route_of_the_late_product(tune):
    remedy, *_ = tune(make_late_product_scenario()).diagnosis.requests
    assert remedy.description == "extend the pass earth<->quiet at 2 h 3 min 20 s by 100 s"
    assert remedy.is_minimal and remedy.validation.has_passed


def test_pass_shorter_than_the_round_trip_is_extended_to_permit_a_repair(advise):
    contacts = make_bidirectional_contacts(
        "a", "b", 0, 100, 1e5, 100
    ) + make_bidirectional_contacts("a", "b", 3000, 3500, 1e5, 100)
    flow = make_flow("a", "b", size=500_000, deadline=1000)
    _, text = advise(make_scenario(contacts, [flow], faults=[make_fault("a", "b", 20, 21)]))
    assert "Best: extend the pass a<->b at 0 s by 4 min 10 s." in text


def test_budget_that_ends_during_the_reduction_is_stated(tune, advise, monkeypatch):
    def raise_timeout(*_):
        raise OutOfTimeError

    for module in replay, sizes:
        monkeypatch.setattr(
            module, "reduce_remedy", lambda changes, _: reduce_remedy(changes, raise_timeout)
        )
    contacts = [
        row
        for start in (0, 1000, 2000)
        for row in make_bidirectional_contacts("a", "b", start, start + 10)
    ]
    scenario = make_scenario(contacts, [make_flow("a", "b", count=6, size=900_000)], end=2100)
    assert "The budget ended before the advice was reduced" in advise(scenario)[1]
    (line,) = (line for line in list_verdicts(tune(scenario)) if "extended-passes" in line)
    assert "The budget ended before it was reduced" in line


def make_deadline_scenario():
    """The first pass fits one product, and `routine` is queued first. `cgr` ignores deadlines."""
    contacts = make_bidirectional_contacts(
        "a", "b", 100, 160, 256_000
    ) + make_bidirectional_contacts("a", "b", 4000, 4060, 256_000)
    options = {"size": 1_200_000, "lifetime": 40_000}
    flows = [make_flow("a", "b", name="routine", **options)]
    flows.append(make_flow("a", "b", name="decisional", start=10, deadline=700, **options))
    settings = ["routing.algorithm=cgr", "routing.orders_by_expiry=true"]
    return make_scenario(contacts, flows, end=4200, settings=settings)


def make_one_way_outage_scenario():
    flows, faults = [make_flow("a", "b", size=100_000)], [make_fault("a", "b", 0, 60)]
    return make_scenario([("a", "b", 0, 9000, 2e6, 240)], flows, faults=faults, end=9300)


@pytest.mark.parametrize(
    ("scenario", "assignment"),
    [
        (make_deadline_scenario(), "routing.algorithm=balanced"),
        (make_one_way_outage_scenario(), "timers.policy=fixed"),
    ],
)
def test_setting_that_delivers_is_found_before_any_plan_change(tune, advise, scenario, assignment):
    report, _ = advise(scenario)
    assert list_assignments(report.best.changes) == [assignment]
    assert not any(attempt.needs_scenario for attempt in report.attempts)
    result = tune(scenario)
    assert assignment in list_assignments(item.change for item in result.changes)
    assert result.get_exit_status() == 0


@pytest.mark.parametrize(("size", "expected"), [(10_000_000, "10 MB"), (14_000, "5.6 kB")])
def test_candidates_include_whole_submissions_and_the_smallest_fragments(size, expected):
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 90, 99), [make_flow("a", "b", size=size, lifetime=9)]
    )
    outcome = measure_replay(run_config, ReplayLimits()).outcome
    candidates = replay.list_candidate_changes(run_config, outcome)
    assert f"max_bundle_size={expected}" in list_assignments(candidates.protocol_settings)


def test_lifetime_expresses_the_deadline_if_the_router_is_fixed(tune):
    result = tune(make_deadline_scenario(), fixed_keys=["routing.*"])
    assignments = list_assignments(item.change for item in result.changes)
    assert "flows.decisional.lifetime=11 min 40 s" in assignments
    assert result.get_exit_status() == 0


def test_deferral_makes_room_for_the_traffic_that_missed(tune, tmp_path):
    tune(make_deadline_scenario(), fixed_keys=["flows.*", "routing.*"])
    assert (tmp_path / "remedies" / "deferred-products" / "request.txt").read_text() == (
        "defer 1 of 1 submissions of routine (1.2 MB): remove the flow\n"
    )


def test_corrections_and_budgets_that_do_not_help_are_dropped(advise):
    contacts = make_bidirectional_contacts("a", "b", 500, 900) + make_bidirectional_contacts(
        "other", "b", 500, 900
    )
    flows = [make_flow("a", "b", count=30), make_flow("other", "b", count=15)]
    settings = ["timers.policy=fixed", "routing.algorithm=cgr", "timers.margin=3s"]
    storage = {"a": 30_000, "other": 30_000}
    report, _ = advise(make_scenario(contacts, flows, storage=storage, settings=settings))
    assert list_assignments(report.best.changes) == ["nodes.a.storage=60 kB"]


@pytest.mark.parametrize("fault", [{"kind": "lost"}, {"kind": "cut_short", "duration": 90}])
def test_request_holds_where_a_fault_names_a_pass(tune, tmp_path, fault):
    """A longer pass would move such a fault, so `request.txt` must not rely on it."""
    files = PlanFiles({"end": 3000})
    files.contacts = [
        {"source": source, "destination": destination, "start": start, "end": start + 100}
        | {"rate": 100, "delay": 1, "loss": 0}
        for start in (100, 1000, 2500)
        for source, destination in ("ab", "ba")
    ]
    flow = {"name": "images", "source": "a", "destination": "b", "size": 300_000, "count": 1}
    files.tables["flows"] = [flow | {"start": 500, "deadline": 1500}]
    files.tables["faults"] = [fault | {"link": "a<->b", "at": 1000}]
    check = PlanCheck(files, tmp_path / "files")
    check.check_advice()
    check.check_remedies(tune, tmp_path)
    assert check.counts["advice holds"] and check.counts["verified remedies"]
    assert not check.failures


def test_remedy_for_the_scenario_itself_is_written_if_other_samples_need_more(tune, tmp_path):
    contacts = [
        row
        for start in (100, 1000)
        for row in make_bidirectional_contacts("a", "b", start, start + 10)
    ]
    flow = make_flow("a", "b", count=2, size=900_000, deadline=500)
    scenario = make_scenario(contacts, [flow], error_model=ErrorModel(lost=0.5), seed=1)
    diagnosis = tune(scenario).diagnosis
    (line,) = (line for line in diagnosis.lines if "remedies/extended-passes" in line)
    assert re.match("Fix for the scenario itself, NOT for other .* extend the pass a<->b", line)
    assert not diagnosis.remedies
    remedy = load_scenario(tmp_path / "remedies" / "extended-passes")
    assert replay_scenario(remedy, None).flows[0].late == 0


def test_best_advice_delivers_everything_even_if_the_last_bundle_is_a_small_gain(advise):
    flows = [make_flow("a", "b", count=100, interval=1, lifetime=500, deadline=500)]
    flows.append(make_flow("a", "b", lifetime=200, deadline=200))
    report, _ = advise(
        make_scenario(make_bidirectional_contacts("a", "b", 900, 1000), flows, end=9000)
    )
    assert report.best_settings.undelivered_bytes == 0


def test_submissions_that_expire_in_a_lost_pass_are_proved_impossible(tune):
    contacts = [
        row
        for start in (400, 900, 1400)
        for row in make_bidirectional_contacts("a", "b", start, start + 50)
    ]
    flows = [make_flow("a", "b", count=14, interval=100, lifetime=600)]
    faults = [make_fault("a", "b", 900, 950)]
    diagnosis = tune(make_scenario(contacts, flows, faults=faults)).diagnosis
    assert diagnosis.is_proved_impossible
    assert diagnosis.bound_bytes == diagnosis.delivered_bytes == 10_000


def make_station_files(passes, **flow):
    """The times of `passes`, as (node, start, end, delay), hold at `earth`."""
    files = PlanFiles({"end": 9000, "files.time_reference": "earth"})
    files.contacts = [
        {"source": source, "destination": destination, "start": start, "end": end}
        | {"rate": 100, "delay": delay, "loss": 0}
        for node, start, end, delay in passes
        for source, destination in make_bidirectional_contacts(node, "earth")
    ]
    flow |= {"name": "images", "source": "mars", "destination": "earth", "count": 1}
    files.tables["flows"] = [flow]
    return files


@pytest.mark.parametrize(
    ("flow", "expected"),
    [
        (
            {"size": 2_000_000, "deadline": 2000},
            "extend the contact mars->earth (default) that ends at 18 min 20 s until ",
        ),
        (
            {"size": 500_000, "start": 2500, "deadline": 2000},
            "add a contact mars->earth (default) from ",
        ),
    ],
)
def test_request_has_the_time_reference_of_the_plan(tune, advise, tmp_path, flow, expected):
    files = make_station_files([("mars", 1000, 1100, 300), ("mars", 7000, 7300, 301)], **flow)
    advise(load_scenario(files.write_files(tmp_path / "original")))
    request = (tmp_path / "run" / "advice" / "request.txt").read_text()
    assert expected in request and "# Times hold at earth" in request
    edited, _ = files.apply_request(request.splitlines())
    user, verified = (
        find_passes(load_scenario(path).plan.contacts)
        for path in (edited.write_files(tmp_path / "edited"), tmp_path / "run" / "advice")
    )
    assert (user.start.tolist(), user.end.tolist()) == (
        verified.start.tolist(),
        verified.end.tolist(),
    )
    check = PlanCheck(files, tmp_path / "files")
    check.check_remedies(tune, tmp_path)
    assert check.counts["remedy holds"] and not check.failures


def list_extensions(scenario):
    run_config = build_run_config(scenario, payload_mode="virtual")
    outcome = measure_replay(run_config, ReplayLimits()).outcome
    links = range(len(scenario.plan.link_source))
    return PassRequests(scenario, run_config.plan, [outcome], links).list_requests(EXTENSION_GROUP)


def test_extension_stays_apart_from_the_next_pass_in_receive_time(tmp_path):
    passes = [("mars", 1000, 1100, 300), ("mars", 1200, 1300, 299)]
    files = make_station_files(passes, size=2_000_000, deadline=1150)
    requests = list_extensions(load_scenario(files.write_files(tmp_path)))
    expected = "extend the contact mars->earth (default) that ends at 18 min 20 s until 19 min 59 s"
    assert expected in [line for item in requests for line in item.details]


def test_ground_link_is_not_extended():
    contacts = make_bidirectional_contacts("a", "station", 100, 200) + make_bidirectional_contacts(
        "station", "b", 0, 2990
    )
    flows = [make_flow("a", "b", start=500, lifetime=100)]
    requests = list_extensions(make_scenario(contacts, flows, end=3000))
    assert [item.description.split()[0] for item in requests] == ["a<->station"]


def test_request_states_the_antenna_time_that_it_takes():
    contacts = make_bidirectional_contacts(
        "a", "earth", 100, 200, 1e6, 0
    ) + make_bidirectional_contacts("b", "earth", 250, 400, 1e6, 0)
    flows = [make_flow("a", "earth", size=20_000_000)]
    scenario = make_scenario(contacts, flows, antennas={"earth": 1}, end=1000)
    lines = list_request_lines(scenario, scenario.settings, list_extensions(scenario)[:1])
    assert lines[-1].startswith("# b->earth loses 50 s of usable time")


def test_added_time_keeps_the_contacts_that_only_the_first_plan_has():
    early = make_bidirectional_contacts("a", "b", 0, 100)
    contacts = early + make_bidirectional_contacts("a", "b", 1000, 1100, 8000)
    scenario = make_scenario(contacts, plan_updates=[(300, early)], end=2000)
    added = AddedContact(0, 1050 * SECOND, 1150 * SECOND, 0)
    changed = change_scenario(scenario, Change("", added_contacts=(added,)))
    first = changed.revisions[0].contacts
    assert (first.end[:3] // SECOND).tolist() == [100, 1100, 1150]
    assert first.rate[:3].tolist() == [1_000_000, 8000, 1_000_000]


def test_search_for_candidates_counts_against_the_budget(tmp_path, monkeypatch):
    run = create_run(tmp_path, build_run_config(make_deadline_scenario(), payload_mode="virtual"))
    budgets = []
    monkeypatch.setattr(replay, "list_candidate_changes", lambda *_: time.sleep(1))
    monkeypatch.setattr(
        replay,
        "try_remedies",
        lambda *arguments, **_: budgets.append(arguments[2]) or RemedyReport(None, None, []),
    )
    attribute_misses(run, 300)
    find_remedies(run, 600)
    assert budgets[0] <= 599 - attribute_misses(run, 300).seconds


@pytest.mark.parametrize("seed", [7, 9, 11])
def test_remedies_of_a_random_plan_hold_and_are_minimal(tune, tmp_path, seed):
    check = PlanCheck(generate_plan(seed), tmp_path / "files")
    check.check_advice()
    check.check_remedies(tune, tmp_path)
    assert check.counts["part of advice is needed"]
    assert not check.failures
