"""Both ends of a witness: another host's record of a store's last confirmed frame."""

import contextlib
import fcntl
import os
import threading
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import NoReturn

from lighttime.emulator.mirror import protocol
from lighttime.emulator.mirror.ownership import check_epoch
from lighttime.emulator.mirror.protocol import receive_message, send_message
from lighttime.emulator.mirror.sessions import MirrorAddress, SessionClient, check_reply
from lighttime.store import file_io
from lighttime.store.history import History, advance_witness
from lighttime.store.interface import FrameId
from lighttime.store.layout import get_witness_path
from lighttime.store.log_writer import LogWriter
from lighttime.store.recovery import RecoveryState
from lighttime.store.replica import VERIFY_INTERVAL_SECONDS
from lighttime.store.watermark import Watermark, read_watermark
from lighttime.transport.blocking import BlockingConnection


class _WitnessFile:
    """One session's access to a witness's watermark. Another session may change it too."""

    def __init__(self, path: Path, host: str, resources: contextlib.ExitStack) -> None:
        self._path = path
        self._witness_name = f"host {host}"
        self._watermark = resources.enter_context(
            contextlib.closing(Watermark(path, is_synced=True))
        )
        self._lock_fd = os.open(path, os.O_RDWR)
        resources.callback(os.close, self._lock_fd)
        self._synced_frame: FrameId | None = None  # a killed session may have left it unsynced

    def record_history(self, history: History) -> FrameId:
        """Return the durable frame. Raise a StoreError if the file is replaced or ahead."""
        fcntl.flock(self._lock_fd, fcntl.LOCK_EX)
        try:
            stored = read_watermark(self._path)
            frame = advance_witness(stored, history, "its store", self._witness_name)
            if not stored == frame == self._synced_frame:
                self._watermark.write_frame(frame)
                self._synced_frame = frame
            file_io.verify_path(self._lock_fd, self._path)
            return frame
        finally:
            fcntl.flock(self._lock_fd, fcntl.LOCK_UN)


def serve_witness(
    connection: BlockingConnection, directory: Path, request: protocol.OpenWitness, min_epoch: int
) -> NoReturn:
    """Handle the requests of one session, in a thread of the mirror server, until one fails."""
    check_epoch(request.epoch, min_epoch)
    path = get_witness_path(directory, request.node, request.first_epoch)
    with contextlib.ExitStack() as resources:
        file = _WitnessFile(path, request.host, resources)
        send_message(connection, protocol.Witnessed(read_watermark(path)))
        _record_histories(connection, file)


def _record_histories(connection: BlockingConnection, file: _WitnessFile) -> NoReturn:
    while True:
        message = receive_message(connection)
        while connection.wait_until_readable(0):  # the last history includes the earlier ones
            message = receive_message(connection)
        if not isinstance(message, protocol.RecordHistory):
            raise protocol.create_order_error(message)
        frame = file.record_history(message.history)
        send_message(connection, protocol.Witnessed(frame, message.history.sequence))
        while not connection.wait_until_readable(VERIFY_INTERVAL_SECONDS):
            file.record_history(message.history)  # a restore may have changed the file


class WitnessClient(SessionClient):
    """`Witness` of `node`. Recovery asks all `addresses`. The first records if `is_recording`.

    While one of them is needed and unreachable, recovery or durability waits. Frames that were
    witnessed before `first_epoch` are ignored.
    """

    def __init__(
        self,
        addresses: Sequence[MirrorAddress],
        key: bytes,
        run_id: str,
        node: int,
        epoch: int,
        first_epoch: int = 0,
        report_error: Callable[[str], None] = lambda _: None,
        *,
        is_recording: bool = True,
    ) -> None:
        super().__init__(f"the witness session of node {node}", key, run_id, report_error)
        self._addresses = addresses
        self._node = node
        self._is_recording = is_recording
        self._epochs = epoch, first_epoch
        self._send_lock = threading.Lock()  # guards both attributes below
        self._request: protocol.RecordHistory | None = None  # the latest; a new session repeats it
        self._open_session: BlockingConnection | None = None

    def fetch_frames(self, state: RecoveryState) -> None:
        def connect_witness(
            address: MirrorAddress,
        ) -> contextlib.AbstractContextManager[BlockingConnection]:
            state.verify_files()
            return self._connect_mirror(address)

        def fetch_frame(host: str, connection: BlockingConnection) -> None:
            state.witnessed_frames[f"host {host}"] = self._open_witness(connection, host)

        self._closing.clear()
        for address in self._addresses:
            self._retry_session(address, partial(fetch_frame, address.host), connect_witness)
            self._record_success()

    def start_recording(self, writer: LogWriter) -> None:
        if not self._is_recording:
            return
        self._request = None
        writer.attach_witness(partial(self._send_history, writer))
        self._thread = threading.Thread(target=self._run_sessions, args=(writer,), daemon=True)
        self._thread.start()

    def _open_witness(self, connection: BlockingConnection, host: str) -> FrameId:
        send_message(connection, protocol.OpenWitness(self._node, host, *self._epochs))
        return check_reply(receive_message(connection), protocol.Witnessed).frame

    def _send_history(self, writer: LogWriter, history: History) -> None:
        if not history.confirmed_sequence:  # the clock has not started, so nothing relies on it
            writer.record_witnessed_sequence(history.sequence)
            return
        with self._send_lock:
            self._request = protocol.RecordHistory(history)
            self._send_request()

    def _send_request(self) -> None:
        """The caller holds `_send_lock`."""
        if self._open_session is not None and self._request is not None:
            try:
                send_message(self._open_session, self._request)
            except OSError:
                self._open_session.shutdown()

    def _run_sessions(self, writer: LogWriter) -> None:
        try:
            run_session = partial(self._receive_acknowledgements, writer)
            self._retry_session(self._addresses[0], run_session, self._connect_mirror)
        except Exception as error:
            writer.report_failure(error)

    def _receive_acknowledgements(self, writer: LogWriter, connection: BlockingConnection) -> None:
        self._open_witness(connection, self._addresses[0].host)
        try:
            with self._send_lock:
                self._open_session = connection
                self._send_request()
            is_first_reply = True
            while True:
                reply = check_reply(receive_message(connection), protocol.Witnessed)
                writer.record_witnessed_sequence(reply.sequence)
                if is_first_reply:  # only now has the witness shown that it can write
                    is_first_reply = False
                    self._record_success()
        finally:
            connection.shutdown()
            with self._send_lock:
                self._open_session = None
