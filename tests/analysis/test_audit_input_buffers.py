"""The audit counts as unreserved only the data that precedes its session's first reservation."""

import numpy as np
import pytest

from lighttime.analysis.audit.input_buffers import match_arrivals, select_unreserved
from lighttime.analysis.tables import Table
from lighttime.ledger.schema import USE_CHECKPOINT_RESEND, USE_FIRST


@pytest.mark.parametrize("first_link", [0, 1])
@pytest.mark.parametrize(
    ("first_session", "restart_time", "expected_times"),
    [(7, 0, []), (7, 2, []), (7, 1, [1]), (6, 0, [1])],
)
def test_data_is_early_unless_its_own_session_has_a_reservation(
    first_session, restart_time, expected_times, first_link
):
    """Three bursts arrive: a checkpoint, data of session 7, and a resent checkpoint of that."""
    times, zeros, sizes = np.arange(3), np.zeros(3, np.int64), np.full(3, 100)
    shared = {"link": np.array([first_link, 0, 0]), "start": times, "size": sizes}
    uses = np.array([USE_FIRST, USE_FIRST, USE_CHECKPOINT_RESEND])
    bursts = Table(**shared, data_size=sizes, use=uses, session=np.array([first_session, 7, 7]))
    bursts.set_columns(node=zeros + 1)
    arrivals = Table(**shared, node=zeros, time=times, position=times, free_size=zeros)
    arrivals.set_columns(is_decisive=np.array([1, 0, 1]))
    restarts = Table(node=zeros[:1], time=np.array([restart_time]))
    evidence = match_arrivals({"arrivals": arrivals, "transmissions": bursts})
    assert select_unreserved(evidence | {"restarts": restarts}).time.tolist() == expected_times
    assert evidence["late_checkpoints"].time.tolist() == [2]
