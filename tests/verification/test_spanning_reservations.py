"""Feasible plans in which a submission is larger than any window, or a second copy competes."""

import pytest

from verification.feasible_plans import check_seed

LOSES_DATA = pytest.mark.xfail(strict=True, reason="journal/bugs/feasible-plans-lose-data.md")


@pytest.mark.parametrize(
    ("kind", "seed"),
    [
        ("small", 70159),
        ("small", 70404),
        ("small", 70554),
        ("small", 70844),
        pytest.param("small", 70339, marks=LOSES_DATA),
        ("wide", 70330),
        ("wide", 412313),
        pytest.param("small", 70114, marks=LOSES_DATA),
        pytest.param("wide", 70223, marks=LOSES_DATA),
    ],
)
def test_default_router_delivers_everything(kind, seed):
    assert check_seed(seed, kind) == []
