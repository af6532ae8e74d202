"""The audit counts a reception from the arrival of its first bit."""

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from tests.support.records import RecordedRun
from tests.support.scenarios import make_fault, make_flow, make_run_config


@pytest.mark.xfail(strict=True, reason="journal/bugs/open-delay-step-fails-antenna-audit.md")
def test_audit_passes_if_the_delay_decreases_during_the_first_segment():
    # The signal of mars arrives until 300 s, and that of probe from 300 s.
    run_config = make_run_config(
        [("mars", "station", 100, 200, 1e6, 100), ("probe", "station", 260, 400, 2000, 40)],
        [
            make_flow("mars", "station", count=150, size=100_000, interval=0.1),
            make_flow("probe", "station", count=1, size=5000),
        ],
        antennas={"station": 1},
        faults=[make_fault("probe", "station", 262, delay=39)],
        payload_mode="virtual",
        end=800,
    )
    assert audit_ledgers(run_config, RecordedRun(run_config).ledgers).violations == []
