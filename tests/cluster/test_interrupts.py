import signal
import threading

import pytest

from lighttime.cli import main
from lighttime.cluster.launch import interrupts
from lighttime.cluster.launch.interrupts import defer_interrupts, request_stop_on_signal


def test_deferred_interrupts_reach_the_handler_after_the_block():
    stop_requested = threading.Event()
    states_in_block = []
    with (
        pytest.raises(KeyboardInterrupt),
        request_stop_on_signal(stop_requested),
        defer_interrupts(),
    ):
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.raise_signal(number)
            states_in_block.append(stop_requested.is_set())
    assert states_in_block == [False, False]
    assert stop_requested.is_set()


def test_repeated_sigterm_does_not_abort_a_stop():
    stop_requested = threading.Event()
    handled_count = 0
    with pytest.raises(KeyboardInterrupt), request_stop_on_signal(stop_requested):
        for number in (signal.SIGTERM, signal.SIGTERM, signal.SIGINT):
            signal.raise_signal(number)
            handled_count += 1
    assert handled_count == 2


def test_later_sigterm_aborts_a_stop(monkeypatch):
    monkeypatch.setattr(interrupts, "REPEAT_INTERVAL_S", 0)
    with request_stop_on_signal(threading.Event()):
        signal.raise_signal(signal.SIGTERM)
        with pytest.raises(KeyboardInterrupt):
            signal.raise_signal(signal.SIGTERM)


def test_interrupt_during_imports_exits_without_a_traceback(monkeypatch):
    def raise_interrupt(*_):
        raise KeyboardInterrupt

    monkeypatch.setattr(main, "run_subcommand", raise_interrupt)
    with pytest.raises(SystemExit, match="130"):
        main.main(["tune"])
