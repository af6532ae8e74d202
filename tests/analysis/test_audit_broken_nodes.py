"""Every check of a promise fails on a run of the real core with one defect patched in."""

import pytest

from lighttime.analysis.audit.checks import CHECKS
from tests.support import audit_cases
from tests.support.defects import custody, delivery, link, priority, routing, storage  # noqa: F401
from tests.support.defects.registry import DEFECTS, Patcher


def test_every_check_of_a_promise_has_a_defect():
    covered = {check for defect in DEFECTS for check in defect.values[2]}
    assert covered == {check for check in CHECKS if not check.startswith("evidence.")}


@pytest.mark.parametrize(("make_case", "inject_defect", "checks"), DEFECTS)
def test_defect_is_detected(monkeypatch, make_case, inject_defect, checks):
    run_config = make_case()
    assert audit_cases.run_and_audit(run_config).violations == []
    inject_defect(Patcher(monkeypatch))
    summary = audit_cases.run_and_audit(run_config)
    for check in checks:
        audit_cases.assert_violation(summary, check)
