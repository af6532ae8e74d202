"""Serves the live page on loopback, to those who have the token in the run directory."""

import base64
import contextlib
import hashlib
import hmac
import json
import os
import re
import secrets
import socketserver
import stat
import tempfile
import threading
import time
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib.resources import files
from pathlib import Path
from typing import Final, Self
from urllib.parse import parse_qs

import jinja2
import msgspec

from lighttime.cluster.errors import RunError
from lighttime.cluster.local.host_state import CONTROL_DIRECTORY_NAME
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import describe_error
from lighttime.watch.events import EventLog
from lighttime.watch.observer import Observer
from lighttime.watch.view import View, build_view

TOKEN_PATH: Final = Path(CONTROL_DIRECTORY_NAME, "watch-token")
POLL_PERIOD_S: Final = 1.0
_MAX_PORT: Final = 65535
_TOKEN: Final = re.compile(r"[0-9a-f]{32}")
# Another name that resolves to loopback belongs to another site. A tunnel may change the port.
_LOOPBACK_HOST: Final = re.compile(r"(127\.0\.0\.1|localhost|\[::1\])(:\d+)?", re.IGNORECASE)
_REQUEST_TIMEOUT_S: Final = 10
_FIRST_SAMPLE_TIMEOUT_S: Final = 3.0


def _load_token(run_directory: Path) -> str:
    """Return the run's token. The first call creates it; concurrent ones get the same."""
    path = run_directory / TOKEN_PATH
    try:
        with tempfile.NamedTemporaryFile("w", dir=path.parent) as file:  # has mode 0600
            file.write(secrets.token_hex(16))
            file.flush()
            with contextlib.suppress(FileExistsError):
                os.link(file.name, path)
        attributes, token = path.lstat(), path.read_text("ascii", "replace").strip()
    except OSError as error:
        raise InputError(f"{path}: cannot create or read the token: {error.strerror}") from error
    is_private = attributes.st_uid == os.geteuid() and not stat.S_IMODE(attributes.st_mode) & 0o077
    if not (is_private and _TOKEN.fullmatch(token)):
        raise InputError(f"{path}: not a token that only this user can read; delete the file")
    return token


def _render_page() -> tuple[bytes, str]:
    """Return the page, which has no text of the run, and its content security policy."""
    resources = files("lighttime.watch")
    style = (files("lighttime.analysis.report") / "page.css").read_text("utf-8")
    style += (resources / "page.css").read_text("utf-8")
    script = (resources / "page.js").read_text("utf-8")
    template = jinja2.Template((resources / "page.html.j2").read_text("utf-8"))
    style_hash, script_hash = (
        base64.b64encode(hashlib.sha256(text.encode()).digest()).decode()
        for text in (style, script)
    )
    policy = (
        f"default-src 'none'; style-src 'sha256-{style_hash}'; script-src 'sha256-{script_hash}'; "
        "connect-src 'self'; img-src data:; frame-ancestors 'none'; base-uri 'none'"
    )
    return template.render(style=style, script=script).encode(), policy


def _encode_view(view: View) -> msgspec.Raw:
    """Unlike msgspec, `json` escapes the surrogates of a path that is not UTF-8."""
    return msgspec.Raw(json.dumps(msgspec.to_builtins(view)).encode())


class _Handler(BaseHTTPRequestHandler):
    """Methods other than GET get status 501."""

    server: "_Server"
    timeout = _REQUEST_TIMEOUT_S

    def do_GET(self) -> None:
        server = self.server
        path, _, query = self.path.partition("?")
        token = parse_qs(query).get("token", [""])[0]
        if not _LOOPBACK_HOST.fullmatch(self.headers.get("Host", "")):
            self._send_content(HTTPStatus.FORBIDDEN, b"The host must be 127.0.0.1 or localhost.\n")
        elif not hmac.compare_digest(token.encode(), server.token.encode()):
            self._send_content(HTTPStatus.FORBIDDEN, b"Open the URL that `watch` has printed.\n")
        elif path == "/":
            self._send_content(HTTPStatus.OK, server.page, "text/html")
        elif path == "/state":
            poll_time, view = server.state
            state = {"age_s": time.monotonic() - poll_time, "view": view}
            self._send_content(HTTPStatus.OK, msgspec.json.encode(state), "application/json")
        else:
            self._send_content(HTTPStatus.NOT_FOUND, b"No such page.\n")

    def _send_content(self, status: HTTPStatus, body: bytes, kind: str = "text/plain") -> None:
        self.send_response(status)
        self.send_header("Content-Type", f"{kind}; charset=utf-8")
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Content-Security-Policy", self.server.policy)
        self.send_header("Cache-Control", "no-store")
        self.send_header("Referrer-Policy", "no-referrer")
        self.send_header("X-Content-Type-Options", "nosniff")
        self.end_headers()
        self.wfile.write(body)

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):  # the browser has left
            super().handle()

    def log_message(self, format: str, *args: object) -> None:
        """Log nothing: a request's path has the token."""


class _Server(ThreadingHTTPServer):
    def __init__(self, port: int, token: str) -> None:
        self.token = token
        self.page, self.policy = _render_page()
        self.state = 0.0, msgspec.Raw(b"null")  # the time of a poll, and its encoded `View`
        super().__init__(("127.0.0.1", port), _Handler)

    def server_bind(self) -> None:
        socketserver.TCPServer.server_bind(self)  # `HTTPServer` would look up the host's name


class Watcher:
    """Serves the page at `url`, on threads, until `close` or the end of a `with` block."""

    def __init__(self, run_directory: Path, port: int) -> None:
        self._observer, self._events = Observer(run_directory), EventLog()
        token = _load_token(run_directory)
        try:
            self._server = _Server(port, token)
        except OSError as error:
            raise InputError(f"cannot listen on port {port}: {error.strerror}") from error
        self.url = f"http://127.0.0.1:{self._server.server_address[1]}/?token={token}"
        self._is_closing = threading.Event()
        try:
            self._await_first_samples()
            self._update_state()
        except BaseException:
            self._server.server_close()
            raise
        self._threads = [
            threading.Thread(target=target, daemon=True)
            for target in (self._server.serve_forever, self._poll_run)
        ]
        for thread in self._threads:
            thread.start()

    def close(self) -> None:
        self._is_closing.set()
        self._server.shutdown()
        self._server.server_close()
        for thread in self._threads:
            thread.join()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _await_first_samples(self) -> None:
        """A poll returns the answers to the previous one, so the first finds all nodes silent."""
        deadline = time.monotonic() + _FIRST_SAMPLE_TIMEOUT_S
        while self._observer.observe_run().list_silent_nodes() and time.monotonic() < deadline:
            time.sleep(POLL_PERIOD_S / 4)

    def _update_state(self) -> None:
        poll_time = time.monotonic()
        try:
            observation = self._observer.observe_run()
        except (InputError, RunError, OSError) as error:
            view = View("", "", "The run cannot be read.", "error", [describe_error(error)])
        else:
            self._events.add_observation(observation)
            view = build_view(observation, self._events.tabulate_events(observation))
        self._server.state = poll_time, _encode_view(view)

    def _poll_run(self) -> None:
        """If this thread fails, the page says that its figures are old."""
        while not self._is_closing.wait(
            max(0, self._server.state[0] + POLL_PERIOD_S - time.monotonic())
        ):
            self._update_state()


def watch_run(run_directory: Path | str, port: int = 0) -> Watcher:
    """Do what `lighttime watch` does, in the background. Port 0 selects a free one."""
    if not isinstance(port, int) or not 0 <= port <= _MAX_PORT:
        raise InputError(f"port: expected a number from 0 to {_MAX_PORT}, got {port!r}")
    return Watcher(Path(run_directory).absolute(), port)
