"""Compare tuned settings with those from ION's workbook formulas, on the same unseen samples.

Usage: tuning_workbook.py SCENARIO SETTINGS_FILE... [--samples N] [--jobs N]
"""

import argparse
import tempfile
from pathlib import Path

from lighttime.plan.settings_file import load_settings
from lighttime.scenario.loader import load_scenario
from lighttime.solvers.derived import derive_settings
from lighttime.tuner.report import summarize_outcomes
from lighttime.tuner.runner import Observer, open_runner
from lighttime.tuner.samples import SampleModel, draw_samples
from lighttime.tuner.workbook import derive_workbook_settings
from lighttime.tuner.worker import Trial


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("settings_files", type=Path, nargs="*")
    parser.add_argument("--samples", type=int, default=30)
    parser.add_argument("--jobs", type=int)
    arguments = parser.parse_args()
    scenario = load_scenario(arguments.scenario)
    plan, base = scenario.plan, scenario.settings
    variants = {str(path): load_settings(path, plan=plan) for path in arguments.settings_files}
    variants["plan only"] = derive_settings(plan, base).settings
    for policy in ("plan", "fixed"):
        variants[f"workbook, {policy} timers"] = derive_workbook_settings(plan, base, policy)
    samples = draw_samples(0, "workbook comparison", arguments.samples)
    model = SampleModel(plan, plan.contacts, scenario.error_model)
    with (
        tempfile.TemporaryDirectory() as directory,
        open_runner(model, Path(directory, "trials"), Observer(), arguments.jobs) as runner,
    ):
        trials = [Trial(settings, sample) for settings in variants.values() for sample in samples]
        # The workbook's replays are the slowest, so they start first.
        all_outcomes = runner.run_trials("", trials[::-1])[::-1]
        for index, name in enumerate(variants):
            outcomes = all_outcomes[index * len(samples) : (index + 1) * len(samples)]
            if not all(outcomes):
                raise SystemExit(f"a replay of {name!r} failed")
            print(name)
            for measure, value in summarize_outcomes(list(filter(None, outcomes))).items():
                print(f"  {measure}: {value}", flush=True)


if __name__ == "__main__":
    main()
