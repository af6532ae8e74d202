"""A node that a paused neighbor holds back dates its submissions ahead of its own plan time."""

import os
import signal

from lighttime.analysis.explain.bundle import explain_bundle
from lighttime.analysis.finished_run import FinishedRun
from lighttime.client import Client
from tests.support.cluster import get_node_pids, wait_for_status, wait_until
from tests.support.live_run import make_chain_scenario, start_live_run


def test_no_event_of_a_bundle_precedes_its_creation_after_a_stop(tmp_path):
    with start_live_run(tmp_path, make_chain_scenario()) as run, Client(run.directory) as client:
        client.submit("rover", "earth", b"starts the traffic")
        os.kill(get_node_pids(wait_for_status(run.directory, "running"))["relay"], signal.SIGSTOP)
        client.submit("rover", "earth", b"awaits the relay")
        wait_until(lambda: run.get_status().lag_s > 2, "the rover lags")
        receipt = client.submit("rover", "rover", b"payload")
        run.stop()
        (bundle,) = client.open_receiver("rover")
    assert bundle.creation_time <= bundle.delivery_time
    times = [
        e.time_ns for e in explain_bundle(FinishedRun(run.directory), receipt.bundle_id).events
    ]
    assert times == sorted(times)
