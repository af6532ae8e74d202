import errno
import os
from unittest.mock import Mock

import pytest

from lighttime.cluster.local import parallel_fork, resources
from lighttime.cluster.local.resources import MIN_TEMPLATE_PROCESS_COUNT


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_failed_fork_of_an_intermediate_parent_is_raised(monkeypatch):
    fork, pid = os.fork, os.getpid()

    def fork_only_in_caller():
        if os.getpid() != pid:
            raise OSError(errno.EAGAIN, os.strerror(errno.EAGAIN))
        return fork()

    monkeypatch.setattr(os, "fork", fork_only_in_caller)
    monkeypatch.setattr(parallel_fork.gc, "freeze", lambda: None)
    monkeypatch.setattr(parallel_fork, "create_heap_template", lambda: None)
    monkeypatch.setattr(parallel_fork, "_RETRY_INTERVAL_S", 0)
    with pytest.raises(BlockingIOError, match="cannot fork"):
        parallel_fork.fork_processes([lambda: os._exit(0)] * MIN_TEMPLATE_PROCESS_COUNT)


def test_fork_is_repeated_after_a_brief_limit(monkeypatch):
    errors = [OSError(number, os.strerror(number)) for number in (errno.EAGAIN, errno.ENOMEM)]
    monkeypatch.setattr(os, "fork", Mock(side_effect=[*errors, 123]))
    monkeypatch.setattr(parallel_fork.gc, "freeze", lambda: None)
    assert parallel_fork.fork_processes([pytest.fail]) == [123]


def test_task_limit_includes_the_free_process_identifiers(monkeypatch, tmp_path):
    texts = {"pid_max": "32768\n", "threads-max": "90000\n", "loadavg": "0.1 0.2 0.3 2/32700 77\n"}
    read_text = resources.Path.read_text
    monkeypatch.setattr(
        resources.Path, "read_text", lambda path: texts.get(path.name) or read_text(path)
    )
    assert resources.describe_machine(tmp_path).task_limit == 68
