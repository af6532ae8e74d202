"""Trials and the confirming run on host daemons, all on loopback."""

import signal
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from lighttime.cluster.manifest import read_manifest
from lighttime.cluster.remote import remote_host, trial_server, trials
from lighttime.plan import stall_detector
from lighttime.plan.errors import InputError
from lighttime.plan.settings import Settings
from lighttime.replay.digests import compute_digest
from lighttime.replay.runner import Observer, open_runner
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.service import replay_changes
from lighttime.replay.worker import Trial
from lighttime.scenario.run_config import PlanRevision
from lighttime.tuner.confirmation import run_confirmation
from lighttime.tuner.trials import host_runs, remote
from lighttime.tuner.trials.target_samples import TargetSampleModel
from tests.support.cluster import wait_until
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_scenario,
)
from tests.support.tuning import create_runner, make_relay_scenario, replay_scenario

TRIALS = [Trial(Settings(), Sample(seed)) for seed in range(3)]


@pytest.fixture
def observer():
    observer = Observer()
    observer.messages = []
    observer.show_message = observer.messages.append
    return observer


def test_saved_model_is_loaded_unchanged(tmp_path):
    flows = [make_flow("a", "b"), make_flow("b", "a", submissions=[(1, 100), (2, 300)])]
    options = {"faults": [make_fault("a", "b", 5, 9)], "crashes": [("b", 20, 5)]}
    scenario = make_scenario(
        make_bidirectional_contacts("a", "b", 0, 400, 1e6, 5, 0.02), flows, **options
    )
    contacts = scenario.plan.contacts
    revision = PlanRevision(0, None, contacts, {"table": np.arange(6).reshape(2, 3)})
    outages = [(contacts.offsets, contacts.start, contacts.end)]
    model = TargetSampleModel(
        replace(scenario, revisions=[revision]), contacts, [], outages, target="ion"
    )
    remote.save_model(model, tmp_path)
    loaded = remote.load_model(tmp_path)
    assert compute_digest(loaded) == compute_digest(model)
    assert loaded.scenario.revisions[0].routing_tables["table"].tolist() == [[0, 1, 2], [3, 4, 5]]


def test_host_returns_the_local_outcomes_and_refuses_other_source(testbed, observer, monkeypatch):
    model = SampleModel(make_relay_scenario(0.01))
    hosts_path = testbed.write_hosts_file([testbed.start_daemon("host")])
    expected_outcomes = create_runner(model.scenario).run_trials("", TRIALS[:2])
    with open_runner(model, None, observer, hosts=remote.bind_hosts(hosts_path)) as runner:
        assert runner.run_trials("", TRIALS[:2]) == expected_outcomes != [None, None]
        assert observer.messages == []
        monkeypatch.setattr(remote, "compute_source_digest", lambda: "other")
        assert runner.run_trials("", TRIALS[2:]) == [None]
        assert "different source code" in observer.messages[0]


def test_only_the_youngest_trials_exceed_the_memory_of_a_host(tmp_path, monkeypatch):
    monkeypatch.setattr(trial_server, "get_resident_bytes", {1: 700, 2: 200, 3: 200, 4: 1}.get)
    server = trial_server.TrialServer(tmp_path, remote.__name__)
    server._processes = processes = [SimpleNamespace(pid=pid) for pid in range(1, 5)]
    server._memory_limit = 1000
    assert list(map(server._exceeds_memory, processes)) == [False, False, True, True]


def serve_trial(input_directory, arguments):
    signal.raise_signal(arguments[0])


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL, signal.SIGSTOP])
def test_signaled_or_cancelled_trial_is_reported_as_repeatable(tmp_path, signal_number):
    server = trial_server.TrialServer(tmp_path, __name__)
    is_cancelled = signal_number == signal.SIGSTOP
    assert not server.run_trial(tmp_path, bytes([signal_number]), lambda: is_cancelled)


def test_paused_trial_is_ended_and_reported_as_repeatable(tmp_path, monkeypatch):
    monkeypatch.setattr(stall_detector, "STALL_TIMEOUT", 1)
    server = trial_server.TrialServer(tmp_path, __name__)
    assert not server.run_trial(tmp_path, bytes([signal.SIGSTOP]), lambda: False)


def test_trials_start_without_a_silent_host_which_joins_later(testbed, observer, monkeypatch):
    monkeypatch.setattr(trials, "PROBE_INTERVAL_S", 0.05)
    model = SampleModel(make_relay_scenario(0.01))
    early = testbed.start_daemon("early")
    late = SimpleNamespace(directory=testbed.directory / "late", port=testbed.reserve_port())
    with pytest.raises(InputError, match="host late: no daemon answers"):
        replay_changes(
            model.scenario, [()], [0], hosts=remote.bind_hosts(testbed.write_hosts_file([late]))
        )
    hosts = remote.bind_hosts(testbed.write_hosts_file([early, late]))
    expected_outcomes = create_runner(model.scenario).run_trials("", TRIALS)
    with open_runner(model, None, observer, 1, hosts) as runner:
        assert runner.run_trials("", TRIALS[:1]) == expected_outcomes[:1]
        assert runner.worker_count == 1
        testbed.start_daemon("late", late.port)
        wait_until(lambda: runner.worker_count == 2, "the late host has joined")
        assert runner.run_trials("", TRIALS) == expected_outcomes
    (message,) = observer.messages
    assert message.startswith("warning: host late: no daemon answers")


def test_silent_host_times_out_and_is_usable_once_it_answers(testbed, monkeypatch):
    monkeypatch.setattr(trials, "PROBE_INTERVAL_S", 0.05)
    daemon = testbed.start_daemon("host")
    with trials.open_trial_hosts(testbed.write_hosts_file([daemon])) as (host,):
        monkeypatch.setattr(remote_host, "CONNECT_TIMEOUT_S", 0.5)
        daemon.command.process.send_signal(signal.SIGSTOP)
        with pytest.raises(TimeoutError):
            host.run_trial(testbed.directory, b"")
        host.mark_lost()
        assert host.is_lost
        daemon.command.process.send_signal(signal.SIGCONT)
        wait_until(lambda: not host.is_lost, "the host is reachable")


def test_confirming_run_is_repeated_without_a_lost_host(testbed, observer, monkeypatch):
    scenario = make_relay_scenario(0.01)
    survivor, lost = (testbed.start_daemon(name) for name in ("survivor", "lost"))
    probe_hosts = host_runs._HostWatcher.probe_hosts

    def kill_daemon_and_probe(watcher):
        lost.command.process.terminate()
        lost.command.process.wait()
        probe_hosts(watcher)

    monkeypatch.setattr(host_runs._HostWatcher, "probe_hosts", kill_daemon_and_probe)
    monkeypatch.setattr(host_runs, "PROBE_INTERVAL_S", 0.1)
    monkeypatch.setattr(host_runs, "HOST_TIMEOUT_S", 0)
    hosts_path = testbed.write_hosts_file([survivor, lost])
    confirmation = run_confirmation(
        scenario, "lighttime", testbed.directory, observer, np.inf, Settings(), hosts_path
    )
    assert confirmation.summary.digest == replay_scenario(scenario, None).digest
    layout = read_manifest(testbed.directory / confirmation.run_directory).layout
    assert [host.name for host in layout.hosts] == ["survivor"]
    assert "repeating the run" in observer.messages[0]
    assert not list(survivor.directory.glob("runs/*/nodes"))
