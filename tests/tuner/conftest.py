import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.replay.runner import InlineExecutor
from lighttime.tuner import session, tuning
from lighttime.tuner.confirmation import Confirmation
from lighttime.tuner.remedies import contingencies, sizes
from lighttime.tuner.result import TuningOptions
from lighttime.tuner.search import sizing, stages, validation
from lighttime.tuner.search.targets import build_target_config


@pytest.fixture(autouse=True)
def reduce_sample_counts(monkeypatch):
    for module in stages, sizing:
        monkeypatch.setattr(module, "SCREENING_SAMPLE_COUNT", 1)
    for module in validation, sizes:
        monkeypatch.setattr(module, "VALIDATION_SAMPLE_COUNT", 4)
    monkeypatch.setattr(session, "SEARCH_SAMPLE_COUNT", 3)
    monkeypatch.setattr(contingencies, "REPORTED_LOSS_COUNT", 3)
    monkeypatch.setattr(contingencies, "CRASH_COUNT", 2)
    monkeypatch.setattr(contingencies, "STRESS_LOADS", (1.5, 8))
    monkeypatch.setattr(contingencies, "OUTAGE_DIVISORS", (2,))


@pytest.fixture
def tune(tmp_path, monkeypatch):
    def confirm_in_process(scenario, target, directory, observer, deadline, settings, hosts_path):
        run_config = build_target_config(scenario, settings, target)
        (run_directory := directory / "pending").mkdir(exist_ok=True)
        return Confirmation(
            str(run_directory), audit_ledgers(run_config, run_in_process(run_config))
        )

    def tune_scenario(scenario, **options):
        defaults = {"budget_seconds": 6000, "job_count": 1}
        options = TuningOptions(executor=InlineExecutor(), **defaults | options)
        return tuning.tune_scenario(scenario, tmp_path, options)

    monkeypatch.setattr(tuning, "run_confirmation", confirm_in_process)
    return tune_scenario
