"""The loss of a scripted fault is not learned again from the scenario's own run."""

import pytest

from lighttime.tuner.learning.corrections import learn_from_runs
from lighttime.tuner.learning.runs import measure_pilot_run
from tests.support.input_files import load_scenario_text

CONTACTS = "source,destination,start,end,rate (kbit/s),delay (s)\n" + "".join(
    f"orbiter,station,{start},{start + 800},2000,0.01\n"
    f"station,orbiter,{start},{start + 800},256,0.01\n"
    for start in range(1000, 9000, 2000)
)
FLOW = """
[[flows]]
name = "science"
source = "orbiter"
destination = "station"
size = "5 MB"
interval = 2000
count = 4
"""


def format_fault(kind, start, end):
    return f'[[faults]]\nkind = "{kind}"\nlink = "orbiter->station"\nstart = {start}\nend = {end}\n'


def list_contradictions(directory, loss, further_tables):
    text = f"{FLOW}{format_fault('change', 2900, 6000)}loss = {loss}\n{further_tables}"
    scenario = load_scenario_text(directory, text, CONTACTS)
    return learn_from_runs(scenario, [measure_pilot_run(scenario)])[1].contradictions


@pytest.mark.parametrize("loss", [0.02, 0.2])
def test_scripted_loss_is_not_learned(tmp_path, loss):
    assert list_contradictions(tmp_path, loss, "") == []


def test_scripted_loss_of_small_segments_is_not_learned(tmp_path):
    assert list_contradictions(tmp_path, 0.2, "[settings.ltp]\nsegment_size = 512\n") == []


def test_scripted_loss_around_an_outage_is_not_learned(tmp_path):
    assert list_contradictions(tmp_path, 0.02, format_fault("outage", 3006, 3800)) == []
