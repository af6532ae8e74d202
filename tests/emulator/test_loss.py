from dataclasses import replace

import pytest
from msgspec import structs

from lighttime.emulator.loss import BranchLoss, LossModel, PoissonLoss, create_link_loss
from lighttime.plan.constants import SECOND
from lighttime.plan.cursor import ContactCursor
from lighttime.plan.plugins import LOSS_MODELS
from lighttime.protocol.ltp.layout import Burst, DataFormat, DataTransmission
from lighttime.protocol.ltp.messages import GREEN_END_OF_BLOCK, Segment
from lighttime.protocol.ltp.parameters import REFERENCE_SEGMENT_SIZE
from lighttime.protocol.range_vectors import create_range
from lighttime.protocol.ranges import find_present, measure_ranges
from lighttime.scenario.change_types import Change
from lighttime.scenario.changes import change_scenario
from lighttime.scenario.resolve import build_run_config
from tests.support.scenarios import make_fault, make_run_config, make_scenario

SEGMENT_COUNT = 500_000
LOSS = 0.01


def find_lost_segments(burst_length, first=0, end=SEGMENT_COUNT):
    fault = make_fault("a", "b", loss=LOSS, burst=burst_length)
    contact = ContactCursor(make_run_config([("a", "b", 0, 9000)], faults=[fault]).actual, 0)
    contact.seek(0)
    data_format = DataFormat(1, 1, 0, REFERENCE_SEGMENT_SIZE, 0, False)
    ranges = create_range(0, SEGMENT_COUNT * REFERENCE_SEGMENT_SIZE)
    transmission = DataTransmission(data_format, 0, 0, Segment(GREEN_END_OF_BLOCK), ranges, False)
    burst = Burst(transmission, 0, contact.rate)
    lost = PoissonLoss(seed=1, link=0).find_lost_segments(contact, burst, first, end)
    return find_present(lost, first, end)


@pytest.mark.parametrize("burst_length", [1, 4, 20])
def test_burst_sets_the_number_of_consecutive_losses_but_not_the_loss_rate(burst_length):
    lost = find_lost_segments(burst_length)
    assert measure_ranges(lost) == pytest.approx(LOSS * SEGMENT_COUNT, rel=0.2)
    assert measure_ranges(lost) / (len(lost) // 2) == pytest.approx(burst_length, rel=0.05)


def test_losses_do_not_depend_on_which_segments_are_examined():
    assert find_lost_segments(4, 1234, 9876) == find_present(find_lost_segments(4), 1234, 9876)


def test_branch_accepts_a_plugin_that_does_not_call_the_base_constructor(monkeypatch):
    class StatelessLoss(LossModel):
        def __init__(self, seed, link):
            pass

    monkeypatch.setattr(type(LOSS_MODELS), "load_factory", lambda *_: StatelessLoss)
    scenario = change_scenario(make_scenario([("a", "b", 0, 9000)]), Change("", time=SECOND))
    run_config = build_run_config(scenario, seed=scenario.seed + 1)
    settings = structs.replace(run_config.settings, loss_model="stateless")
    assert isinstance(create_link_loss(replace(run_config, settings=settings), 0), BranchLoss)
