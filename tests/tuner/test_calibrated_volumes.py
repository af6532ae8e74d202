"""A calibrated scenario carries about what its log carried."""

import numpy as np
import pytest

from lighttime import InputError, build_scenario, calibrate_scenario
from lighttime.scenario.resolve import resolve_contacts
from lighttime.tuner.learning.estimators import Damage, estimate_failures
from lighttime.tuner.learning.planned_passes import compute_volumes

HOUR = 3600
STARTS = [10 * HOUR + 4 * HOUR * index for index in range(12)]
PASS_SIZE = 360_000_000


def list_contacts(source, offset=0, duration=HOUR):
    return [
        {"from": source, "to": "station", "start": start + offset, "duration": duration}
        | {"rate": "800 kbit/s", "delay": 0}
        for start in STARTS
    ]


def make_row(start, end, share=1.0, **columns):
    row = {"link": "probe->station", "start (s)": start, "end (s)": end}
    return row | {"volume (B)": round(share * PASS_SIZE)} | columns


def calibrate_rows(rows, contacts=None, **keys):
    return calibrate_scenario(build_scenario(contacts or list_contacts("probe"), **keys), rows)


def compute_mean_volume(scenario):
    """Return what the probe's contacts carry, over 40 seeds."""
    plan = scenario.plan
    node = [item.name for item in plan.nodes].index("probe")
    tables = (resolve_contacts(scenario, seed)[1] for seed in range(40))
    return np.mean(
        [compute_volumes(table)[plan.link_source[table.link] == node].sum() for table in tables]
    )


@pytest.mark.parametrize(
    ("other", "outcome", "period"),
    [
        (list_contacts("other", -1800), "late", (2700, 3600)),
        (list_contacts("other", -1800), "cut_short", (1800, 2700)),
        (list_contacts("other", -1800)[::2], "late", (2700, 3600)),
    ],
)
def test_damage_lies_in_the_time_that_has_an_antenna(other, outcome, period):
    rows = [make_row(start + period[0], start + period[1], 0.25) for start in STARTS]
    nodes = [{"name": "station", "antennas": 1}, {"name": "probe"}, {"name": "other"}]
    result = calibrate_rows(rows, list_contacts("probe") + other, nodes=nodes)
    assert set(result.passes["outcome"]) == {outcome}
    assert compute_mean_volume(result.scenario) == pytest.approx(3 * PASS_SIZE, rel=0.2)


@pytest.mark.parametrize("margin", [0, 900])
@pytest.mark.parametrize("index", [0, 5, 11])
@pytest.mark.parametrize("shift", [-3000, 1200, 3000])
def test_shifted_pass_keeps_the_rate_factor(shift, index, margin):
    starts = [start + shift * (start == STARTS[index]) for start in STARTS]
    rows = [make_row(start - margin, start + HOUR + margin, 0.7) for start in starts]
    result = calibrate_rows(rows)
    (link,) = result.summary.links
    assert (link.rate_factor.value, link.rate_spread) == pytest.approx((0.7, 0), abs=1e-3)
    assert set(result.passes["outcome"]) == {"intact"}


def test_late_start_within_a_station_margin_is_no_shift():
    rows = [make_row(start - 900, start + HOUR + 900) for start in STARTS]
    rows[3] = make_row(STARTS[3] + 900, STARTS[3] + HOUR + 900, 0.75)
    assert calibrate_rows(rows).passes["outcome"][3] == "late"


def test_short_passes_weigh_as_little_as_they_carry():
    contacts = list_contacts("probe") + list_contacts("probe", 2 * HOUR, 36)
    rows = [make_row(start, start + HOUR, 0.5) for start in STARTS]
    rows += [make_row(start + 2 * HOUR, start + 2 * HOUR + 36, 0.01) for start in STARTS]
    scenario = calibrate_rows(rows, contacts).scenario
    assert compute_mean_volume(scenario) == pytest.approx(12 * 0.51 * PASS_SIZE, rel=0.03)


def test_margins_beyond_the_plan_take_no_volume():
    rows = [make_row(start - 900, start + HOUR + 900) for start in STARTS]
    assert calibrate_rows(rows).passes["actual_size"].to_list() == [PASS_SIZE] * 12
    (link,) = calibrate_rows([make_row(0, 72 * HOUR, 12)]).summary.links
    assert link.rate_factor.value == pytest.approx(1)


@pytest.mark.parametrize("margin", [0, 900])
def test_pass_that_the_end_cuts_keeps_its_rate(margin):
    rows = [make_row(start - margin, start + HOUR + margin, 0.7) for start in STARTS]
    (link,) = calibrate_rows(rows, end=STARTS[-1] + 600).summary.links
    assert (link.rate_factor.value, link.rate_spread) == pytest.approx((0.7, 0), abs=1e-3)


@pytest.mark.parametrize(
    ("status", "share"), [("scheduled", 0), ("Planned", 1), ("cancelled", 0), ("in progress", 0.3)]
)
def test_unflown_passes_are_omitted(status, share):
    rows = [make_row(start, start + HOUR, 0.7, status="completed") for start in STARTS]
    for index in 4, 10, 11:
        rows[index] = make_row(STARTS[index], STARTS[index] + HOUR, share, status=status)
    result = calibrate_rows(rows)
    assert result.passes["outcome"].to_list() == ["intact"] * 9
    assert any(
        "3 rows of the log were cancelled or not" in item for item in result.summary.warnings
    )


def test_status_that_was_never_updated_keeps_the_volumes():
    rows = [make_row(start, start + HOUR, status="scheduled") for start in STARTS]
    assert len(calibrate_rows(rows).passes) == 12
    with pytest.raises(InputError, match="no other row remains"):
        calibrate_rows([row | {"volume (B)": 0} for row in rows])


def test_failed_pass_with_its_whole_volume_is_lost():
    rows = [make_row(start, start + HOUR, status="completed") for start in STARTS]
    for index, share in (2, 1), (3, 0.5), (4, 0):
        rows[index] = make_row(STARTS[index], STARTS[index] + HOUR, share, status="failed")
    result = calibrate_rows(rows)
    assert result.passes["outcome"].to_list()[2:5] == ["lost", "interrupted", "lost"]
    assert any("failed by their status" in item for item in result.summary.warnings)


def make_flows(share, **keys):
    flow = {"name": "science", "source": "probe", "destination": "station"}
    return [flow | {"size": round(share * PASS_SIZE), "interval": 4 * HOUR} | keys]


@pytest.mark.xfail(strict=True, reason="every volume counts as a capacity")
def test_link_that_ran_out_of_data_is_not_slow():
    rows = [make_row(start, start + HOUR, 0.3) for start in STARTS]
    result = calibrate_rows(rows, flows=make_flows(0.3, start=9 * HOUR))
    assert compute_mean_volume(result.scenario) == pytest.approx(12 * PASS_SIZE)


def test_flows_that_differ_from_the_log_keep_its_rate():
    rows = [make_row(start, start + HOUR, 0.3) for start in STARTS]
    for share in 0.1, 0.5:  # flows that do not describe the log, and a growing backlog
        (link,) = calibrate_rows(rows, flows=make_flows(share, start=9 * HOUR)).summary.links
        assert link.rate_factor.value == pytest.approx(0.3)


@pytest.mark.xfail(strict=True, reason="every volume counts as a capacity")
def test_passes_with_a_backlog_give_the_rate_of_a_link_that_drains():
    shares = [0.7] * 4 + [0.2] + [0] * 7
    rows = [
        make_row(start, start + HOUR, share) for start, share in zip(STARTS, shares, strict=True)
    ]
    (link,) = calibrate_rows(rows, flows=make_flows(3, count=1)).summary.links
    assert (link.rate_factor.value, link.failures.damaged.value) == pytest.approx((0.7, 0))


def calibrate_long_log(periods, shares, **keys):
    """Return the link's estimates. `periods` are relative to the start of each pass."""
    starts = [10 * HOUR + 4 * HOUR * index for index in range(len(shares))]
    contacts = [list_contacts("probe")[0] | {"start": start} for start in starts]
    rows = [
        make_row(start + period[0], start + period[1], share)
        for start, period, share in zip(starts, periods, shares, strict=True)
    ]
    return calibrate_rows(rows, contacts, **keys).summary.links[0]


def test_lost_passes_count_on_a_link_that_drains():
    shares, flows = [0.5, 0.5, 0, 1, 0.5] * 40, make_flows(0.5, start=9 * HOUR)
    link = calibrate_long_log([(0, HOUR)] * 200, shares, flows=flows)
    assert link.failures.lost.value == pytest.approx(0.2)


def test_early_ends_count_on_a_link_that_drains():
    periods, flows = [(0, 2520), (0, HOUR), (0, HOUR)] * 10, make_flows(0.4, start=9 * HOUR)
    link = calibrate_long_log(periods, [0.4] * 30, flows=flows)
    assert link.failures.cut_short.value == pytest.approx(1 / 3)


def test_small_backlog_does_not_raise_the_rate_factor():
    shares = 0.7 * np.random.default_rng(1).uniform(0.9, 1.1, 200)
    shares, flows = np.append(0.63, shares[1:]), make_flows(0.707, start=9 * HOUR)
    link = calibrate_long_log([(0, HOUR)] * 200, shares.tolist(), flows=flows)
    assert link.rate_factor.value == pytest.approx(shares.mean(), rel=1e-3)


@pytest.mark.parametrize("seed", range(3))
def test_varying_margin_is_no_shift(seed):
    generator = np.random.default_rng(seed)
    periods = generator.integers(0, 720, (150, 2)) * [-1, 1] + [0, HOUR]
    periods[0::5, 0], periods[1::5, 1] = generator.integers(360, 1800, (2, 30)) + np.c_[[0, 1440]]
    shares = 0.7 * np.diff(periods.clip(0, HOUR)).ravel() / HOUR
    link = calibrate_long_log(periods.tolist(), shares.tolist())
    assert link.rate_factor.value == pytest.approx(0.7, abs=1e-3)


def test_volume_shows_a_shift_within_the_longest_margin():
    periods = [(0, HOUR)] * 10 + [(0, HOUR + 3000), (1800, HOUR + 1800)]
    link = calibrate_long_log(periods, [0.7] * 12)
    assert (link.rate_factor.value, link.rate_spread) == pytest.approx((0.7, 0), abs=1e-3)


def test_passes_with_two_causes_are_counted_once():
    """20% are late. Weather interrupts 30%, and decides the kind of half of those with both."""
    damage = [Damage("late", 0.3)] * 170 + [Damage("interrupted", 0.3)] * 270
    failures = estimate_failures(damage, 1000, np.array([[0, 0, 0, 0.3]]))
    assert (failures.late.value, failures.interrupted.value) == pytest.approx((0.2, 0), abs=1e-9)
