"""Measures how often the intervals of `lighttime calibrate` cover a known error model.

Usage: python -m benchmarks.calibration [LOG_COUNT [FIRST_SEED]]
"""

import sys

from tests.support.pass_logs import measure_coverage

RARE = {"lost": 0.02, "late": 0.02, "cut_short": 0.01, "interrupted": 0.03}
COMMON = {"lost": 0.15, "late": 0.1, "cut_short": 0.1, "interrupted": 0.15}
RATES = {"rate_factor": 0.7, "rate_spread": 0.04}
WEATHER = [{"site": "*", "link_type": ["x", "uhf"], "mean_interval": 200_000, "duration": 15_000}]
CASES = {
    "20 passes, rare damage": (20, RARE | RATES, {}),
    "20 passes, common damage": (20, COMMON | RATES, {}),
    "20 passes, 10% spread": (20, COMMON | RATES | {"rate_spread": 0.1}, {}),
    "8 passes, 10% spread": (8, RARE | RATES | {"rate_spread": 0.1}, {}),
    "200 passes, rare damage": (200, RARE | RATES, {}),
    "200 passes, common damage": (200, COMMON | RATES, {}),
    "200 passes, constant rate": (200, COMMON | {"rate_factor": 0.7}, {}),
    "200 passes, pooled": (200, COMMON | RATES, {"pool": True}),
    "200 passes, declared weather": (200, COMMON | RATES, {"outages": WEATHER}),
    "200 passes, 20% spread, gaps logged": (
        200,
        COMMON | RATES | {"rate_spread": 0.2},
        {"hides_gaps": False},
    ),
    "200 passes, 20% spread, gaps hidden": (200, COMMON | RATES | {"rate_spread": 0.2}, {}),
}


def main():
    first_seed = int(sys.argv[2]) if sys.argv[2:] else 1000
    seeds = range(first_seed, first_seed + int(sys.argv[1] if sys.argv[1:] else 300))
    for name, (pass_count, rule, options) in CASES.items():
        results = measure_coverage(pass_count, rule, seeds, **options).items()
        cells = (f"{key} {coverage:.1%} ({bias:+.3f})" for key, (coverage, bias) in results)
        print(f"{name}: {', '.join(cells)}", flush=True)


if __name__ == "__main__":
    main()
