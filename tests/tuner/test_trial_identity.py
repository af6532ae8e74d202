from dataclasses import replace

from lighttime.plan.settings import Settings
from lighttime.replay.log import TrialLog
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.worker import Trial
from tests.support.scenarios import make_fault
from tests.support.tuning import make_relay_scenario


def compute_key(**options):
    log = TrialLog(None, SampleModel(make_relay_scenario(**options)))
    return log.compute_key(Trial(Settings(), Sample(0)))


def test_logged_trial_is_reused_only_for_an_unchanged_scenario():
    assert compute_key() == compute_key()
    assert compute_key(loss=0.01) != compute_key()
    assert compute_key(storage={"relay": 500_000}) != compute_key()
    assert compute_key(faults=[make_fault("relay", "earth")]) != compute_key()
    assert compute_key(crashes=[("relay", 100, 10)]) != compute_key()


def test_key_does_not_depend_on_the_location_of_a_flow():
    scenario = replace(make_relay_scenario(), flow_locations={"science": "scenario.toml:7"})
    assert (
        TrialLog(None, SampleModel(scenario)).compute_key(Trial(Settings(), Sample(0)))
        == compute_key()
    )
