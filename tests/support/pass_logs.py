"""Pass logs that are drawn from a known error model, and the coverage of their calibrations."""

from collections import defaultdict

import numpy as np

from lighttime import CalibrationOptions, build_scenario, calibrate_scenario
from lighttime.plan.constants import DAY, SECOND
from lighttime.scenario.conditions import DAMAGE_KINDS
from lighttime.scenario.intervals import clip_to_windows, find_passes
from lighttime.scenario.resolve import resolve_contacts


def build_mission(pass_count, error_model=None, **keys):
    """Return a relay with `pass_count` passes on each space link, and a ground link."""
    hops = [("rover", "orbiter", "uhf", 0, 600, 0.01), ("orbiter", "dss", "x", 3000, 3600, 600)]
    titles = "source", "destination", "start", "end", "band", "delay"
    rows = [
        (*ends, time + offset, time + offset + duration + 7 * (index % 13), band, delay)
        for first, second, band, offset, duration, delay in hops
        for ends in ((first, second), (second, first))
        for index, time in enumerate(range(100, pass_count * 10_000, 10_000))
    ]
    end = pass_count * 10_000
    rows += [(*ends, 0, end, "ground", 0.05) for ends in (("dss", "earth"), ("earth", "dss"))]
    contacts = [dict(zip(titles, row, strict=True)) | {"rate": "1 Mbit/s"} for row in rows]
    keys = {"link_types": {"x": {"efficiency": 0.875}}, "acquisition_time": 20} | keys
    return build_scenario(contacts, error_model=error_model, end=end, **keys)


def draw_log(scenario, seed, *, hides_gaps=True):
    """Return the rows of the contacts of `seed`, in whole seconds. Lost passes have none.

    With `hides_gaps`, a pass has one row, in which only the volume shows an interruption.
    """
    plan, actual = scenario.plan, resolve_contacts(scenario, seed)[1]
    passes, windows = find_passes(plan.contacts), find_passes(actual)
    _, indexes = clip_to_windows(actual, windows.offsets, windows.start, windows.end)
    sizes = (actual.end - actual.start) / SECOND * actual.rate / 8 * (1 - actual.loss)
    _, pass_indexes = clip_to_windows(windows, passes.offsets, passes.start, passes.end)
    is_merged = hides_gaps & (passes.end - passes.start < plan.permanent_duration)
    rows = {}
    for index, size in enumerate(np.bincount(indexes, sizes)):
        link, pass_index = windows.link[index], pass_indexes[index]
        start, end = (
            round((item[index] + scenario.start) / SECOND) for item in (windows.start, windows.end)
        )
        if start < end:
            row = rows.setdefault(
                (pass_index, 0 if is_merged[pass_index] else index),
                {
                    "link": plan.format_hop(plan.link_source[link], plan.link_destination[link]),
                    "band": plan.link_types[plan.link_type[link]],
                    "start (s)": start,
                    "volume (B)": 0,
                },
            )
            row |= {"end (s)": end, "volume (B)": row["volume (B)"] + round(size)}
    return list(rows.values())


def measure_coverage(pass_count, rule, seeds, *, outages=(), hides_gaps=True, pool=False):
    """Return, by quantity, whether each interval covers the truth, and each estimate's error.

    The calibrated scenario declares `outages`, but neither `rule` nor the ground link's outages.
    """
    ground = {"link": "dss<->earth", "mean_interval": 50_000, "duration": 300, "max_duration": 900}
    truth = build_mission(pass_count, {"links": [rule], "outages": [ground, *outages]})
    declared = build_mission(pass_count, {"outages": list(outages)})
    results = defaultdict(list)

    def add_result(name, estimate, expected):
        if estimate is None or estimate.low is None:  # a rate of fewer than two passes
            return
        is_covered = estimate.low - 1e-4 <= expected <= estimate.high + 1e-4
        results[name].append((is_covered, estimate.value - expected))

    for seed in seeds:
        rows = draw_log(truth, seed, hides_gaps=hides_gaps)
        summary = calibrate_scenario(declared, rows, None, CalibrationOptions(pool)).summary
        links = {item.link: item for item in summary.links}
        for item in links["rover->orbiter"], links["orbiter->dss"]:
            for kind in DAMAGE_KINDS:
                failures = summary.link_types[item.link_type] if pool else item.failures
                add_result(kind, getattr(failures, kind), rule.get(kind, 0))
            add_result("rate_factor", item.rate_factor, rule.get("rate_factor", 1))
        add_result("daily_count", links["dss->earth"].outages.daily_count, DAY / SECOND / 50_000)
    return {name: np.array(values).mean(axis=0) for name, values in results.items()}
