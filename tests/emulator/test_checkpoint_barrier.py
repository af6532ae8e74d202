"""The barriers of three hosts with one node each, whose steps and messages interleave randomly."""

from collections import deque
from itertools import permutations
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from lighttime.emulator.checkpoints import barrier
from lighttime.emulator.checkpoints.barrier import CheckpointBarrier, RollbackRequiredError
from lighttime.emulator.checkpoints.files import CheckpointId
from lighttime.emulator.checkpoints.period import PERIOD_VARIABLE
from lighttime.emulator.sync import table
from lighttime.emulator.sync.table import SyncTable

HOSTS = range(3)
STEP_COUNT = 3000


class Host:
    def __init__(self, index, files, reached_time, can_roll_back=lambda: True):
        self.files = files  # the plan time of each of its checkpoints
        self.table = object.__new__(SyncTable)
        self.table.header, self.table.directory = np.zeros(16, np.int64), files
        self.header = self.table.header
        self.header[table.GENERATION] = 1
        self.schedule = SimpleNamespace(header=self.header, nodes=[0], generations=np.zeros(1))
        context = SimpleNamespace(
            run_config=SimpleNamespace(speed=None, plan=SimpleNamespace(end=1 << 60)),
            table=self.table,
            host=index,
            node_hosts=HOSTS,
            reached_time=reached_time,
            writes_checkpoints=True,
            can_roll_back=can_roll_back,
        )
        self.barrier = CheckpointBarrier(context, self.schedule)
        self.restored = self.sent_progress = None
        self.peers = {}  # the process of each host that it has met last
        self.time = 0
        self.is_closed = False

    def get_checkpoint(self):
        return CheckpointId(
            *self.header[[table.CHECKPOINT_NUMBER, table.CHECKPOINT_TOKEN]].tolist()
        )

    def is_running(self):
        is_current = self.schedule.generations[0] == self.header[table.GENERATION]
        return is_current and not (self.barrier.is_starting() or self.table.has_halted())


class Network:
    def __init__(self, seed):
        self.random = Random(seed)
        self.hosts = [Host(index, {}, 0) for index in HOSTS]
        self.queues = {pair: deque() for pair in permutations(HOSTS, 2)}
        self.restart_count = 0
        self.is_stopping = False
        for index in HOSTS:
            self.restart_host(index)

    def restart_host(self, index):
        old = self.hosts[index]
        self.hosts[index] = Host(index, old.files, max(old.time, old.barrier.progress.reached_time))
        self.restart_count += 1
        for source, target in self.queues:
            if index in (source, target):  # each end of a new connection first sends its hello
                self.queues[source, target] = deque([self.hosts[source]])

    def deliver_message(self, source, target):
        host, queue = self.hosts[target], self.queues[source, target]
        if not queue:
            return
        if not isinstance(message := queue.popleft(), Host):
            host.barrier.receive_progress(source, message)
            return
        if host.peers.setdefault(source, message) is not message:
            host.barrier.handle_restart(source)
        host.peers[source] = message
        self.queues[target, source].append(host.barrier.progress)

    def run_node(self, host):
        header, checkpoint = host.header, host.get_checkpoint()
        if host.restored is None and checkpoint.token:
            host.restored, host.time = checkpoint, host.files.get(checkpoint, 0)
        if host.restored is None or host.is_closed:
            return
        header[table.SAVED_COUNT] = header[table.WRITTEN_COUNT]
        if host.is_running():
            peers = host.peers.values()
            has_left = host.barrier.progress.has_left
            assert has_left or all(peer.restored == host.restored for peer in peers)
            assert not any(self.is_writing(peer) for peer in peers)
            host.time += 1
        elif self.is_writing(host):
            assert not any(peer.is_running() for peer in host.peers.values())
            host.files[checkpoint] = host.time
        host.schedule.generations[0] = header[table.GENERATION]

    def is_writing(self, host):
        generation = host.header[table.GENERATION]
        return (
            host.schedule.generations[0] != generation == host.header[table.CHECKPOINT_GENERATION]
        )

    def run_coordinator(self, index):
        host = self.hosts[index]
        if self.is_stopping and host.is_running() and host.barrier.request_close():
            host.is_closed = True
        host.barrier.advance_step(host.time, True)
        if host.sent_progress is not host.barrier.progress:
            host.sent_progress = host.barrier.progress
            for target, peer in host.peers.items():
                if peer is self.hosts[target]:
                    self.queues[index, target].append(host.sent_progress)

    def run_steps(self, count, kill_probability=0.0):
        for _ in range(count):
            index, other = self.random.sample(HOSTS, 2)
            try:
                if self.random.random() < kill_probability:
                    self.restart_host(index)
                elif (choice := self.random.randrange(3)) == 0:
                    self.run_node(self.hosts[index])
                elif choice == 1:
                    self.run_coordinator(index)
                else:
                    self.deliver_message(other, index)
            except RollbackRequiredError:
                self.restart_host(index)

    def find_latest_checkpoint(self):
        return max(set.intersection(*(set(host.files) for host in self.hosts)))


@pytest.fixture(autouse=True)
def _mock_keeper(monkeypatch):
    monkeypatch.setenv(PERIOD_VARIABLE, "0.000001")
    monkeypatch.setattr(
        barrier, "read_inventory", lambda files: SimpleNamespace(restorable=[*files])
    )


@pytest.mark.parametrize("seed", range(10))
def test_hosts_agree_after_any_restarts_and_a_stop_reaches_the_earlier_time(seed):
    network = Network(seed)
    network.run_steps(STEP_COUNT, kill_probability=0.005)
    network.run_steps(STEP_COUNT)
    latest, restart_count = network.find_latest_checkpoint(), network.restart_count
    reached_time = max(host.time for host in network.hosts)
    network.restart_host(0)
    network.is_stopping = True
    network.run_steps(STEP_COUNT)
    assert network.restart_count == restart_count + len(HOSTS)
    assert all(host.is_closed and host.restored >= latest for host in network.hosts)
    assert min(host.time for host in network.hosts) >= reached_time


def test_host_that_has_left_the_fast_forward_lets_no_other_roll_back():
    network = Network(0)
    network.run_steps(STEP_COUNT)
    for host in network.hosts[1:]:
        host.barrier._context.can_roll_back = lambda: False
    network.restart_host(0)
    network.run_steps(STEP_COUNT)
    assert network.hosts[0].restored is None
    assert all(host.is_running() for host in network.hosts[1:])


def test_period_doubles_after_a_rollback_so_that_frequent_failures_permit_progress(monkeypatch):
    def list_checkpoint_times(duration_s):
        """Return the wall times, in steps of 0.25 s, at which host 0 writes checkpoints."""
        times = []
        for step in range(4 * duration_s):
            clock.now += 0.25
            count = len(network.hosts[0].files)
            network.run_steps(STEP_COUNT // 3)
            times += [0.25 * step] * (len(network.hosts[0].files) - count)
        return times

    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(barrier, "time", clock)
    monkeypatch.delenv(PERIOD_VARIABLE)
    network = Network(0)
    assert list_checkpoint_times(6) == [5]
    network.restart_host(0)
    assert list_checkpoint_times(14) == [0.25, 0.5, 1, 2, 4, 8, 13]
