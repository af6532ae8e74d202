from dataclasses import replace
from itertools import permutations
from unittest.mock import Mock

import pytest
from msgspec import structs

from lighttime.analysis.compare import Comparison
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.report.comparison_page import build_comparison_page
from lighttime.analysis.summary import Restart
from lighttime.replay.runner import InlineExecutor
from lighttime.replay.simulation import TrialResult
from lighttime.tuner import run_comparison
from lighttime.tuner.run_comparison import replay_comparison
from tests.support.commands import capture_command
from tests.support.finished_runs import create_run
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)


def test_comparison_starts_with_the_better_run(failing_run, passing_run, capsys):
    directories = failing_run.directory, passing_run.directory
    status, output = capture_command(capsys, "compare", *directories, "--budget=0")
    assert status == 0
    gains, costs = output.splitlines()[0].split("; but ")
    assert gains == (
        "passing is better. passing against failing: 5 fewer missed submissions, 250 kB less missed"
    )
    assert "more normal latency" in costs
    assert {" ".join(line.split()) for line in output.splitlines()} >= {
        "run failing passing",
        "delivered 250 kB 500 kB",
        "expired 250 kB 0 B",
        "flows.images.lifetime 33 min 20 s 2 h 13 min 20 s",
        "images 5 of 10 10 of 10",
        "Every bundle was delivered in passing. Bundles are undelivered in failing.",
    }
    assert capture_command(capsys, "compare", failing_run.directory)[0] == 2


def test_missed_expedited_submission_outweighs_two_bulk_ones_as_in_tuning(tmp_path):
    contacts = make_bidirectional_contacts("a", "b", 100, 900)
    flows = [make_flow("a", "b", name="alarm", priority=2)]
    flows += [make_flow("a", "b", name=name, priority=0, size=400) for name in ("log1", "log2")]
    runs = [
        create_run(tmp_path / name, make_run_config(contacts, flows, settings=[assignment]))
        for name in ("alarm", "log")
        for assignment in [f"flows.{name}*.lifetime=10s"]
    ]
    assert Comparison(runs).format_ranking().startswith("log is better.")
    assert Comparison(runs[::-1]).best_indexes == [0]


def test_only_effective_values_and_inputs_differ(tmp_path):
    contacts, flows = (
        make_bidirectional_contacts("a", "b", 100, 900),
        [make_flow("a", "b", count=30)],
    )
    first = make_run_config(contacts, flows, storage={"a": 30_000}, settings=["ltp.block_size=9kB"])
    settings = ["hops.a->b.block_size=9kB", "hops.b->a.block_size=9kB"]
    settings += ["timers.round_trip=1h", "ltp.max_retries=4"]
    faults = [make_fault("b", "a", 800, 900)]
    second = make_run_config(contacts, flows, faults=faults, settings=settings)
    comparison = Comparison([create_run(tmp_path / "1", first), create_run(tmp_path / "2", second)])
    assert comparison.tabulate_differences().rows == [
        ["actual contacts of b->a", "as planned", "11.7 min in 1 contact, 87.5 MB, delay 1 s"],
        ["nodes.a.storage", "30 kB", "unlimited"],
        ["hops.a->b.max_retries", "10", "4"],
        ["hops.b->a.max_retries", "10", "4"],
    ]


def test_unscripted_restart_of_a_paced_run_is_a_caveat(passing_run):
    assert Comparison([passing_run] * 2).format_ranking() == "The runs have the same result."
    restarted = FinishedRun(passing_run.directory)
    restarted.run_config = replace(restarted.run_config, speed=60)
    restarted.summary = structs.replace(restarted.summary, restarts=[Restart("relay", 90, False)])
    (caveat,) = Comparison([passing_run, restarted]).list_caveats()
    assert "1 unscripted restart, the first of relay at T+0:01:30" in caveat


def compare_flows(directory, *flows):
    contacts = make_bidirectional_contacts("a", "b", 100, 900)
    return Comparison(
        [
            create_run(directory / f"run{index}", make_run_config(contacts, [flow]))
            for index, flow in enumerate(flows)
        ]
    )


@pytest.mark.parametrize(
    ("nodes", "options", "is_ranked"),
    [
        ("ba", {}, False),
        ("ab", {"priority": 2}, False),
        ("ab", {"start": 90}, False),
        ("ab", {"count": 1, "size": 2000}, False),
        ("ab", {"name": "renamed"}, True),
        ("ab", {"lifetime": 10}, True),
        ("ab", {"retry": True}, True),
        ("ab", {"green_size": 100}, True),
        ("ab", {"count": 3}, False),
    ],
)
def test_equal_byte_totals_are_not_equal_traffic(tmp_path, nodes, options, is_ranked):
    defaults = {"count": 2, "size": 1000}
    flows = make_flow("a", "b", **defaults), make_flow(*nodes, **defaults | options)
    assert ("not ranked" not in compare_flows(tmp_path, *flows).format_ranking()) == is_ranked


@pytest.mark.parametrize(("last_time", "is_ranked"), [(2, True), (3, False)])
def test_periodic_flow_equals_a_list_of_its_submissions(tmp_path, last_time, is_ranked):
    listed = make_flow("a", "b", submissions=[(time, 1000, 500) for time in (0, 1, last_time)])
    comparison = compare_flows(tmp_path, make_flow("a", "b", count=3, size=1000), listed)
    assert ("not ranked" not in comparison.format_ranking()) == is_ranked


@pytest.mark.parametrize("options", [{"retry": True}, {"green_size": 100}])
def test_differences_name_the_flow_option(tmp_path, options):
    flows = make_flow("a", "b"), make_flow("a", "b", **options)
    patterns = [family.pattern for family in compare_flows(tmp_path, *flows).families]
    assert patterns == [f"{key} of *" for key in options]


def test_late_bundles_are_a_different_result(tmp_path):
    comparison = compare_flows(tmp_path, make_flow("a", "b"), make_flow("a", "b", deadline=1))
    assert comparison.format_ranking().startswith("run0 is better.")
    assert build_comparison_page(comparison).level == "warning"


def test_lateness_outweighs_a_slightly_larger_late_count(tmp_path):
    flows = [make_flow("a", "b", count=10, interval=1, deadline=5000)]
    contacts = {"hours": (100, 100.012, 40_000), "seconds": (5020, 5021, 5030)}  # 12 ms: one bundle
    runs = []
    for name, (start, end, next_start) in contacts.items():
        rows = [("a", "b", start, end), ("a", "b", next_start, 41_000), ("b", "a", 0, 41_000)]
        run_config = make_run_config(rows, flows, settings=["ltp.aggregation_time=0s"])
        runs.append(create_run(tmp_path / name, run_config))
    assert [run.summary.late_count for run in runs] == [9, 10]
    ranking = Comparison(runs).format_ranking()
    assert ranking.startswith("seconds is better.") and "less total lateness" in ranking


def create_lossy_run(directory, seed, *settings):
    flows = [make_flow("a", "b", count=4, size=20_000, interval=100, deadline=70)]
    contacts = make_bidirectional_contacts("a", "b", 0, 3000, 1e6, 60, 0.05)
    return create_run(directory, make_run_config(contacts, flows, seed=seed, settings=settings))


def test_runs_that_differ_by_chance_are_not_ranked(tmp_path):
    setting = "routing.algorithm=sabr"  # `balanced` repeats the blocks, and none is late
    runs = [create_lossy_run(tmp_path / str(seed), seed, setting) for seed in range(4)]
    runs.sort(key=lambda run: run.summary.late_count)
    assert runs[0].summary.late_count < runs[-1].summary.late_count
    comparison = Comparison([runs[0], runs[-1]])
    for seconds in (0, 60):
        assert comparison.format_ranking().startswith("One seed cannot decide")
        assert not replay_comparison(comparison, seconds, InlineExecutor())
    assert comparison.format_ranking().startswith("No run is better beyond chance.")


def test_only_a_difference_that_replays_confirm_is_ranked(tmp_path):
    settings = "routing.algorithm=cgr", "flows.*.lifetime=30s"
    runs = [
        create_lossy_run(tmp_path / "short", 0, *settings),
        create_lossy_run(tmp_path / "long", 0),
    ]
    comparison = Comparison(runs)
    assert comparison.tabulate_differences().caption.endswith("is not a ranking.")
    replay_comparison(comparison, 60, InlineExecutor())
    ranking = comparison.format_ranking()
    assert ranking.startswith("long is better.") and ranking.endswith("with 12 seeds.")
    table = comparison.tabulate_differences()
    assert [(row[0], row[-1].split(",")[0]) for row in table.rows] == [
        ("flows.flow0.lifetime", "recovers all 80 kB"),
        ("routing.algorithm", "no effect"),
    ]


def test_tie_on_one_seed_is_not_stated_as_equality(tmp_path):
    settings = {"short": "timers.margin=10s", "long": "timers.margin=10.1s"}
    router = "routing.algorithm=sabr"  # `balanced` repeats the blocks, and none is late
    runs = [create_lossy_run(tmp_path / name, 0, router, text) for name, text in settings.items()]
    ranking = Comparison(runs).format_ranking()
    assert ranking.startswith("No run is clearly better.") and "One seed cannot" in ranking


@pytest.mark.parametrize(("timed_seconds", "expected_pool_count"), [(0.001, 3), (1000, 0)])
def test_replays_start_only_if_a_timed_one_shows_that_they_can_end(
    tmp_path, monkeypatch, timed_seconds, expected_pool_count
):
    runs = [
        create_lossy_run(tmp_path / "short", 0, "flows.*.lifetime=30s"),
        create_lossy_run(tmp_path / "long", 0),
    ]
    for run in runs:
        run.summary.record_count = 2_000_000
    timing = Mock(return_value=TrialResult(timed_seconds, burst_count=0))
    open_runner = Mock(wraps=run_comparison.open_runner)
    monkeypatch.setattr(run_comparison, "run_trial", timing)
    monkeypatch.setattr(run_comparison, "open_runner", open_runner)
    comparison = Comparison(runs)
    assert not replay_comparison(comparison, 60, InlineExecutor())
    assert (timing.call_count, open_runner.call_count) == (1, expected_pool_count)
    assert comparison.needs_seeds == (not expected_pool_count)


def test_storage_that_causes_lateness_precedes_routing_without_effect(tmp_path):
    contacts = make_bidirectional_contacts("a", "r", 0, 100) + make_bidirectional_contacts(
        "a", "r", 2000, 2100
    )
    contacts += make_bidirectional_contacts("r", "b", 200, 3000)
    flows = [make_flow("a", "b", count=10, size=10_000, deadline=1000)]
    runs = [
        create_run(tmp_path / name, make_run_config(contacts, flows, settings=settings))
        for name, settings in (
            ("small", ["routing.algorithm=cgr", "nodes.r.storage=60kB"]),
            ("large", ["nodes.r.storage=1MB"]),
        )
    ]
    assert runs[0].summary.is_fully_delivered and runs[0].summary.late_count
    comparison = Comparison(runs)
    replay_comparison(comparison, 60, InlineExecutor())
    table = comparison.tabulate_differences()
    assert [row[0] for row in table.rows] == ["nodes.r.storage", "routing.algorithm"]
    assert table.caption.startswith("Replays show a gain from nodes.*.storage;")


def test_best_runs_do_not_depend_on_the_argument_order(tmp_path):
    flows = [make_flow("a", "b", priority=2)]
    runs = [
        create_run(
            tmp_path / str(delay),
            make_run_config(make_bidirectional_contacts("a", "b", 0, 7200, 1e6, delay), flows),
        )
        for delay in (600, 624, 648)
    ]
    for order in permutations(runs):
        comparison = Comparison(order)
        assert {comparison.labels[index] for index in comparison.best_indexes} == {"600", "624"}
