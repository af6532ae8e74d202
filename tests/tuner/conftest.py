import pytest

from lighttime.tuner import session, tuning
from lighttime.tuner.confirmation import Confirmation
from lighttime.tuner.result import TuningOptions
from lighttime.tuner.search import stages
from lighttime.tuner.search.targets import apply_link_timing
from tests.support.tuning import InlineExecutor, replay_scenario


@pytest.fixture(autouse=True)
def reduce_sample_counts(monkeypatch):
    monkeypatch.setattr(stages, "SCREENING_SAMPLE_COUNT", 1)
    monkeypatch.setattr(session, "SEARCH_SAMPLE_COUNT", 3)
    monkeypatch.setattr(session, "DIAGNOSIS_SAMPLE_COUNT", 2)
    monkeypatch.setattr(session, "VALIDATION_SAMPLE_COUNT", 4)


@pytest.fixture
def tune(tmp_path, monkeypatch):
    def confirm_in_process(scenario, target, directory, observer, deadline, settings):
        scenario = apply_link_timing(scenario, settings, target)
        return Confirmation("run", replay_scenario(scenario, settings))

    def tune_scenario(scenario, **options):
        options = TuningOptions(6000, executor=InlineExecutor(), job_count=1, **options)
        return tuning.tune_scenario(scenario, tmp_path, options)

    monkeypatch.setattr(tuning, "run_confirmation", confirm_in_process)
    return tune_scenario
