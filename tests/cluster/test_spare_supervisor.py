"""A daemon warms up a supervisor before an epoch needs it, and holds early mirror connections."""

import threading
from contextlib import closing
from unittest.mock import Mock

from lighttime.cluster.local import spare_supervisor
from lighttime.cluster.local.spare_supervisor import SpareSupervisor
from lighttime.cluster.local.subprocesses import discard_process
from lighttime.cluster.placement.layout import HostEntry
from lighttime.cluster.remote import daemon_requests
from lighttime.cluster.remote.daemon_requests import RequestServer
from lighttime.cluster.remote.messages import CheckRejoin
from lighttime.cluster.remote.run_registry import RunRegistry
from lighttime.transport.gateway import create_service_listener, wait_for_service
from tests.support.cluster import wait_until

RUN_ID = "0123456789abcdef"


def test_host_rejoins_only_once_its_supervisor_has_warmed_up(tmp_path, monkeypatch):
    monkeypatch.setattr(daemon_requests, "probe_daemons", lambda *_: {})
    monkeypatch.setattr(daemon_requests, "_WARM_UP_TIMEOUT_S", 0)
    with closing(RunRegistry(tmp_path, b"key")) as registry:
        execute_request = RequestServer(registry, Mock())._execute_request
        assert execute_request(CheckRejoin(RUN_ID, []))  # it asks only for disk space
        request = CheckRejoin(RUN_ID, [HostEntry("alpha")])
        assert not execute_request(request)
        wait_until(lambda: execute_request(request), "the supervisor has warmed up")
        monkeypatch.setattr(spare_supervisor, "spawn_supervisor", Mock(side_effect=AssertionError))
        discard_process(registry.spare_supervisor.take_process())


def test_dead_or_expired_spare_is_not_used(monkeypatch):
    processes = [Mock(**{"poll.return_value": status}) for status in (-9, None, None, None)]
    discarded = []
    monkeypatch.setattr(spare_supervisor, "spawn_supervisor", Mock(side_effect=processes))
    monkeypatch.setattr(spare_supervisor, "discard_process", discarded.append)
    spare = SpareSupervisor()
    spare.prepare_process()
    assert spare.take_process() is processes[1]
    spare.prepare_process()
    spare.discard_expired_process()
    assert discarded == processes[:1]
    monkeypatch.setattr(spare_supervisor, "_RETENTION_S", 0)
    spare.prepare_process()
    spare.discard_expired_process()
    assert (spare.take_process(), discarded) == (processes[3], processes[::2])


def test_connection_waits_only_for_a_service_that_is_starting(tmp_path_factory):
    directory, is_starting = tmp_path_factory.mktemp("gate"), Mock(return_value=False)
    wait_for_service(directory, "mirror", is_starting)
    assert is_starting.call_count == 1
    is_starting.return_value = True
    thread = threading.Thread(target=wait_for_service, args=(directory, "mirror", is_starting))
    thread.start()
    wait_until(lambda: is_starting.call_count > 3, "the connection waits")
    with create_service_listener(directory, "mirror"):
        thread.join()
        is_starting.reset_mock()
        wait_for_service(directory, "mirror", is_starting)
    is_starting.assert_not_called()
