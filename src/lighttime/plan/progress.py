"""The progress of the long stages of a command. Nothing is shown outside of `show_stages`."""

import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import Final

from lighttime.plan.constants import SECOND
from lighttime.plan.units import describe_duration

UPDATE_INTERVAL_S = 1.0  # a shorter stage is never shown
LINE_INTERVAL_S = 10.0  # unless standard error is a terminal
_ERASE_LINE: Final = "\r\x1b[K"


class Stage:
    """Work of `total` units, or of an unknown amount if that is 0. Any thread may advance it."""

    def __init__(self, label: str, total: float) -> None:
        self.label = label
        self.total = total
        self.completed = 0.0
        self.start_time = time.monotonic()
        self._lock = threading.Lock()

    def advance(self, amount: float = 1) -> None:
        with self._lock:
            self.completed = min(self.total, self.completed + amount)

    def describe_progress(self) -> str:
        seconds = time.monotonic() - self.start_time
        if not self.completed:
            return f"{describe_duration(round(seconds) * SECOND)} so far"
        share = self.completed / self.total
        return f"{share:.0%}, ETA {describe_duration(round(seconds / share - seconds) * SECOND)}"


StageHandler = Callable[[Stage | None], None]  # None follows the last update of a stage
_HANDLER: Final[ContextVar[StageHandler | None]] = ContextVar("stage_handler", default=None)


class StagePrinter:
    """Writes to standard error: one line that changes on a terminal, else occasional lines."""

    def __init__(self) -> None:
        self._line_time = 0.0

    def __call__(self, stage: Stage | None) -> None:
        text = f"{stage.label}: {stage.describe_progress()}" if stage else ""
        now = time.monotonic()
        with suppress(OSError):  # the command's result does not depend on standard error
            if sys.stderr and sys.stderr.isatty():
                print(_ERASE_LINE + text, end="", file=sys.stderr, flush=True)
            elif (
                sys.stderr
                and stage
                and now >= max(self._line_time, stage.start_time) + LINE_INTERVAL_S
            ):
                self._line_time = now
                print(text, file=sys.stderr, flush=True)


@contextmanager
def show_stages(handler: StageHandler | None) -> Iterator[None]:
    """Pass this thread's stages to `handler`, which is called from another thread."""
    token = _HANDLER.set(handler)
    try:
        yield
    finally:
        _HANDLER.reset(token)


@contextmanager
def track_stage(label: str, total: float = 0) -> Iterator[Stage]:
    """Show a stage while the context lasts. Stages within it are not shown."""
    stage, handler, has_ended = Stage(label, total), _HANDLER.get(), threading.Event()
    if handler is None:
        yield stage
        return

    def update_display() -> None:
        if not has_ended.wait(UPDATE_INTERVAL_S):
            handler(stage)
            while not has_ended.wait(UPDATE_INTERVAL_S):
                handler(stage)
            handler(None)

    thread = threading.Thread(target=update_display, daemon=True)
    thread.start()
    try:
        with show_stages(None):
            yield stage
    finally:
        has_ended.set()
        thread.join()
