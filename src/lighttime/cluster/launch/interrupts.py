"""The handling of SIGINT and SIGTERM in a launcher."""

import contextlib
import math
import signal
import threading
import time
from collections.abc import Callable, Iterator
from typing import Final

REPEAT_INTERVAL_S: Final = 5.0


@contextlib.contextmanager
def _install_handler(handler: Callable[[int, object], None]) -> Iterator[None]:
    with contextlib.ExitStack() as handlers:
        if threading.current_thread() is threading.main_thread():
            for number in (signal.SIGINT, signal.SIGTERM):
                handlers.callback(signal.signal, number, signal.signal(number, handler))
        yield


def request_stop_on_signal(
    stop_requested: threading.Event,
) -> contextlib.AbstractContextManager[None]:
    """SIGINT and SIGTERM request a stop; once one is requested, they raise KeyboardInterrupt.

    SIGTERMs within `REPEAT_INTERVAL_S` count once, because timeout(1) sends one to the process and
    one to its group.
    """
    sigterm_time = -math.inf

    def handle_signal(number: int, _: object) -> None:
        nonlocal sigterm_time
        if number == signal.SIGTERM:
            if time.monotonic() - sigterm_time < REPEAT_INTERVAL_S:
                return
            sigterm_time = time.monotonic()
        if stop_requested.is_set():
            raise KeyboardInterrupt
        stop_requested.set()

    return _install_handler(handle_signal)


@contextlib.contextmanager
def defer_interrupts() -> Iterator[None]:
    """Run the handlers of SIGINT and SIGTERM only after the block.

    Code compiled by mypyc aborts the process if a handler raises during big-integer arithmetic.
    """
    pending: list[int] = []
    try:
        with _install_handler(lambda number, _: pending.append(number)):
            yield
    finally:
        for number in pending:
            signal.raise_signal(number)
