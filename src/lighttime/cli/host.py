"""`lighttime host`."""

import glob
import ipaddress
import logging
import os
import signal
import sys
from pathlib import Path
from typing import Annotated

import typer

from lighttime.cluster.local.log_handler import LogHandler
from lighttime.cluster.local.process_lock import ProcessLock
from lighttime.cluster.local.resources import raise_soft_limits
from lighttime.cluster.local.stack_dumps import enable_stack_dumps
from lighttime.cluster.placement.layout import DEFAULT_PORT
from lighttime.cluster.remote.daemon import HostDaemon
from lighttime.cluster.remote.hosts_file import is_loopback, resolve_address
from lighttime.emulator.checkpoints.period import read_period_variable
from lighttime.plan.errors import InputError
from lighttime.store.file_io import create_directory
from lighttime.transport.cluster_key import KEY_COMMAND, ensure_user_key, parse_key, read_key
from lighttime.transport.sockets import create_listener


def _load_key(key_file: Path | None, numeric_address: str) -> bytes:
    if key_file == Path("-"):
        return parse_key(sys.stdin.read(), "standard input")
    if key_file is None and not is_loopback(numeric_address):
        raise InputError(
            f"--key-file is required to listen on {numeric_address}, which is not loopback; "
            f"create a key with: {KEY_COMMAND}"
        )
    return read_key(key_file or ensure_user_key())


def _share_listener(address: str, numeric_address: str) -> bool:
    """Return whether a daemon on `address` answers where one on `numeric_address` does."""
    try:
        first, second = map(ipaddress.ip_address, (resolve_address(address), numeric_address))
    except (OSError, ValueError):
        return False
    return first == second or first.is_unspecified or second.is_unspecified


def _get_default_directory(address: str, numeric_address: str, port: int) -> Path:
    """The machine's name separates hosts that share a home directory.

    Another form of the address, such as a host name, selects the directory that already exists.
    """
    state_directory = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state")
    prefix, suffix = f"{os.uname().nodename}-", f"-{port}"
    directory = state_directory / "lighttime" / f"{prefix}{address}{suffix}"
    if directory.exists():
        return directory
    existing = [
        path
        for path in sorted(directory.parent.glob(f"{glob.escape(prefix)}*{suffix}"))
        if _share_listener(path.name[len(prefix) : -len(suffix)], numeric_address)
        and any(path.glob("runs/*/input"))
    ]
    if len(existing) > 1:
        raise InputError(
            f"{' and '.join(map(str, existing))} have runs of a daemon on {address} port {port}; "
            "choose one with --directory, or with `directory` in the hosts file"
        )
    return existing[0] if existing else directory


def _detach_process(log_path: Path) -> None:
    with open(os.devnull, "rb") as null, log_path.open("ab") as log:
        if pid := os.fork():
            print(f"Continuing as pid {pid}; the log is {log_path}", flush=True)
            os._exit(0)
        os.setsid()
        for descriptor, file in enumerate((null, log, log)):
            os.dup2(file.fileno(), descriptor)


def host_command(
    address: Annotated[str, typer.Option(help="Address to listen on.")] = "127.0.0.1",
    port: Annotated[
        int, typer.Option(min=0, max=65535, help="TCP port; 0 picks a free one.")
    ] = DEFAULT_PORT,
    directory: Annotated[
        Path | None,
        typer.Option(help="Directory for stores and mirrors (default: in ~/.local/state)."),
    ] = None,
    key_file: Annotated[
        Path | None,
        typer.Option(help="Cluster key, or - for standard input. Required off loopback."),
    ] = None,
    detach: Annotated[
        bool, typer.Option("--detach", help="Continue in the background once listening.")
    ] = False,
    exit_when_idle: Annotated[
        bool, typer.Option("--exit-when-idle", help="Exit when no run or launcher is left.")
    ] = False,
    # For OpenSSH: the command that starts a daemon must not continue the runs of others.
    no_rejoin: Annotated[bool, typer.Option("--no-rejoin", hidden=True)] = False,
) -> None:
    """Serve this machine to runs and tuner trials on several hosts."""
    enable_stack_dumps()
    read_period_variable()  # raises InputError for a value that supervisors would inherit
    try:
        numeric_address = resolve_address(address)
        key = _load_key(key_file, numeric_address)
        listener = create_listener((numeric_address, port))
        port = listener.getsockname()[1]
        directory = directory or _get_default_directory(address, numeric_address, port)
        directory = directory.expanduser().absolute()
        create_directory(directory, 0o700)
        if not ProcessLock(directory / "daemon.lock").acquire():
            raise InputError(f"{directory}: another `lighttime host` uses this directory")
    except (OSError, UnicodeError) as error:
        raise InputError(f"cannot serve on {address} port {port}: {error}") from error
    print(f"Listening on {numeric_address} port {port}; runs are in {directory}", flush=True)
    if detach:
        _detach_process(directory / "daemon.log")
    logging.basicConfig(
        level=logging.INFO, format="%(asctime)s %(message)s", handlers=[LogHandler()]
    )
    raise_soft_limits()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    daemon = HostDaemon(listener, directory, key, "lighttime.tuner.trials.remote_worker")
    daemon.serve_connections(exit_when_idle=exit_when_idle, rejoins_runs=not no_rejoin)
