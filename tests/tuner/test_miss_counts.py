"""All commands count a miss as `run` does, and no rank contradicts the mean costs."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

import lighttime
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.report.commands import list_command_marks
from lighttime.analysis.report.run_metrics import get_level
from lighttime.analysis.summary import format_verdict
from lighttime.plan.errors import InputError
from lighttime.replay.paired import Measures, rank_candidates
from lighttime.replay.runner import InlineExecutor
from lighttime.replay.selection import select_best
from lighttime.tuner.whatif.text import describe_verdict, tabulate_options
from tests.support.station_plans import make_product, make_rows
from tests.support.tuning import create_runner, make_relay_scenario
from tests.support.whatif import compare_inline


def run_virtually(scenario, directory, **keywords):
    return lighttime.run_scenario(
        scenario, directory, in_process=True, payload="virtual", **keywords
    )


def test_whatif_counts_lost_best_effort_bytes(tmp_path):
    contacts = [row | {"loss": 0.1} for row in make_rows("orbiter", "moc", 1, 3, delay="10 s")]
    flow = {"source": "orbiter", "destination": "moc", "size": "100 kB", "green_size": "50 kB"}
    scenario = lighttime.build_scenario(contacts, flows=[flow | {"count": 4, "interval": "1 s"}])
    result = compare_inline(scenario, [{"name": "keep"}], tmp_path / "out", at=None, seed_count=1)
    (sample,) = result.options[0].samples
    run = run_virtually(result.directory / "options/keep", tmp_path / "run", seed=sample.seed)
    assert sample.missed_bytes == run.summary.green_missing_bytes > 0
    assert sample.missed_count == result.options[0].at_risk_count > 0
    assert result.volumes["mean_bytes"].sum() == run.summary.bytes.delivered
    assert "every product is on time" not in describe_verdict(result.summary)


def test_no_option_ranks_above_one_with_a_lower_mean_cost():
    random = np.random.default_rng(0)
    for _ in range(100):
        costs = random.random((5, 1)) + 6 * (random.random((5, 20)) < random.random((5, 1)) ** 3)
        ranks = rank_candidates([Measures(row, np.ones(20)) for row in costs], is_random=True)
        assert [*ranks] == costs.mean(axis=1).argsort().tolist()


def compare_risky_option(directory, seed):
    """`drop-one` always costs 0.12, and `one-pass` costs 6 with a chance of 15%."""
    contacts = [
        row for hour in (1, 2, 3, 4) for row in make_rows("orbiter", "moc", hour, hour + 0.5)
    ]
    products = [make_product(f"p{index}", 0.5, "10 kB") | {"flow": "a"} for index in range(50)]
    scenario = lighttime.build_scenario(
        contacts, submissions=products, error_model={"lost": 0.15}, seed=seed, end="6 h"
    )
    options = [
        {"name": "keep"},
        {"name": "drop-one", "products": [{"name": "p0", "drop": True}]},
        {"name": "one-pass", "cancel": [{"link": "orbiter<->moc", "start": "100 min"}]},
    ]
    return compare_inline(scenario, options, directory, at=None, seed_count=12).summary


@pytest.mark.xfail(strict=True, reason="no rule can weigh a loss that no sample has")
def test_rank_follows_the_true_mean_if_no_sample_has_the_loss(tmp_path):
    ranks = {item.name: item.rank for item in compare_risky_option(tmp_path, 0).options}
    assert ranks["one-pass"] >= ranks["drop-one"]


def test_output_explains_the_rank_of_a_risky_option(tmp_path):
    summary = compare_risky_option(tmp_path, 20)
    ranks = [(item.name, item.rank, item.ranks_below) for item in summary.options]
    assert ranks == [("keep", 1, None), ("drop-one", 2, "keep"), ("one-pass", 2, None)]
    assert "one-pass has a mean cost of " in describe_verdict(summary)
    assert tabulate_options(summary).rows[2][-1].startswith("undecided; costs more than drop-one")


def test_variance_does_not_keep_a_variant_among_the_best():
    runner = create_runner(make_relay_scenario())
    ((result,),) = runner.replay_changes("", [[]], [runner.model.own_sample])

    def lose_products(count):
        priorities = [
            structs.replace(item, delivered_count=max(0, item.delivered_count - count))
            for item in result.outcome.priorities
        ]
        return structs.replace(result.outcome, priorities=priorities)

    counts = [0] * 12, [1] * 12, [30] * 3 + [0] * 9
    assert select_best([[*map(lose_products, row)] for row in counts], is_random=True) == [0]


def build_scenario_with_drop():
    products = [make_product(name, 1, "1 MB") for name in ("dropped", "kept", "demoted")]
    scenario = lighttime.build_scenario(make_rows("orbiter", "moc", 9, 10), submissions=products)
    rules = [{"name": "dropped", "drop": True}, {"name": "demoted", "priority": "bulk"}]
    return lighttime.apply_changes(scenario, "30 min", products=rules)


def test_passes_counts_the_products_that_its_scenario_has_left(tmp_path):
    options = lighttime.PassesOptions(max_release_count=0, executor=InlineExecutor(), job_count=1)
    candidates = make_rows("orbiter", "moc", 2, 3)
    summary = lighttime.plan_passes(
        build_scenario_with_drop(), tmp_path, candidates, options
    ).summary
    assert summary.meets_deadlines and "drops 1 product (1 MB)" in summary.warnings[-1]
    planned, requested = (summary.get_option(name).samples[0] for name in ("as-planned", "request"))
    assert (planned.missed_count, requested.missed_count, requested.cost) == (2, 0, 0)
    assert planned.cost == pytest.approx(summary.request[0].effect.cost.mean, abs=1e-4)


def test_product_that_an_option_restores_counts_against_the_others(tmp_path):
    added = {"add_contacts": make_rows("orbiter", "moc", 2, 3)}
    restored = {"products": [{"name": "dropped", "priority": "normal"}]}
    options = [{"name": "add"} | added, {"name": "restore"} | added | restored]
    for count, expected in (1, {"add": 0}), (2, {"add": 1, "restore": 0}):
        result = compare_inline(
            build_scenario_with_drop(),
            options[:count],
            tmp_path / str(count),
            at=None,
            seed_count=1,
        )
        assert {item.name: item.samples[0].missed_count for item in result.options} == expected


def compare_after_scripted_drop(directory, **selection):
    """An entry of `[[changes]]` drops the product `late`, and an option gives it a priority."""
    products = [make_product("early", 0, "1 kB"), make_product("late", 1, "1 kB")]
    rows = [item | {"flow": "images"} for item in products]
    scenario = lighttime.build_scenario(make_rows("orbiter", "moc", 2, 3), submissions=rows)
    changed = lighttime.apply_changes(scenario, "10 min", products=[{"name": "late", "drop": True}])
    scripted = replace(changed, scripted_changes=(changed.branch,), branch=None)
    options = [{"name": "restore", "products": [selection | {"priority": "bulk"}]}]
    return compare_inline(scripted, options, directory, at="30 min", seed_count=1).summary


def test_rule_for_a_product_of_a_scripted_drop_is_reported(tmp_path):
    (warning,) = compare_after_scripted_drop(tmp_path, flow="images").warnings
    assert "an earlier entry of [[changes]] drops 1 product of 'images'" in warning
    with pytest.raises(InputError, match="drops 1 product of 'late'"):
        compare_after_scripted_drop(tmp_path, name="late")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only [branch] keeps its products")
def test_option_restores_a_product_of_a_scripted_drop(tmp_path):
    assert compare_after_scripted_drop(tmp_path, flow="images").product_count == 2


@pytest.mark.parametrize("at", [None, "30 min"])
def test_run_states_the_dropped_products(tmp_path, at):
    products = [make_product("kept", 0, "1 kB"), make_product("dropped", 1, "40 kB")]
    scenario = lighttime.build_scenario(make_rows("orbiter", "moc", 2, 3), submissions=products)
    changed = lighttime.apply_changes(scenario, at, products=[{"name": "dropped", "drop": True}])
    summary = run_virtually(changed, tmp_path / "run").summary
    assert (summary.dropped_bundles, summary.dropped_bytes) == (1, 40_000)
    assert format_verdict(summary).endswith(
        "Every offered byte was delivered. NOT offered, because a change dropped them: "
        "1 planned bundle (40 kB)."
    )
    assert get_level(summary) == "warning" and summary.is_on_time
    (mark,) = list_command_marks(FinishedRun(tmp_path / "run"))
    assert mark.text.endswith(": drop dropped")
