"""Plans of large products that nearly fill their passes, and that some schedule delivers whole."""

import pytest

from tests.support.product_plans import generate_product_plan
from verification.feasible_plans import check_scenario


@pytest.mark.parametrize("seed", [20028, 20243, 20349, 21929])
def test_later_round_completes_the_schedule(seed):
    assert check_scenario(generate_product_plan(seed)) == []


@pytest.mark.xfail(strict=True, reason="journal/bugs/full-plans-without-a-schedule.md")
@pytest.mark.parametrize("seed", [20617, 20944, 21971])
def test_plan_without_a_complete_schedule_is_delivered(seed):
    assert check_scenario(generate_product_plan(seed)) == []
