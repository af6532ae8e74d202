"""Reaches the daemons of a hosts file, starting through OpenSSH those that do not run."""

import shlex
import subprocess
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Final, NamedTuple

from lighttime.cluster.local.resources import Machine
from lighttime.cluster.manifest import RunError
from lighttime.cluster.placement.layout import HostEntry
from lighttime.cluster.remote.remote_host import DaemonClient
from lighttime.plan.document import raise_problems
from lighttime.transport.framing import AuthenticationError

SSH_TIMEOUT_S: Final = 120
_SSH_ERROR_STATUS: Final = 255


def build_ssh_command(entry: HostEntry) -> list[str]:
    """The daemon reads the key from its input, so that it is in no command line or remote file."""
    assert entry.ssh is not None
    arguments = ["host", "--address", entry.address, "--port", str(entry.port)]
    arguments += ["--key-file", "-", "--detach", "--exit-when-idle", "--no-rejoin"]
    if entry.directory is not None:
        arguments += ["--directory", entry.directory]
    # The remote shell starts in the home directory.
    executable = f"./{entry.command[2:]}" if entry.command.startswith("~/") else entry.command
    options = [*entry.ssh_options, "-T", "-o", "BatchMode=yes", "-o", "ConnectTimeout=15"]
    return ["ssh", *options, "--", entry.ssh, shlex.join([executable, *arguments])]


class DaemonProblem(NamedTuple):
    message: str
    is_unreachable: bool = False  # otherwise the daemon answered, and waiting will not help
    has_exited: bool = False  # OpenSSH has run the daemon's command, which failed


def _start_daemon(entry: HostEntry, key: bytes) -> DaemonProblem | None:
    try:
        result = subprocess.run(
            build_ssh_command(entry), input=key, capture_output=True, timeout=SSH_TIMEOUT_S
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        return DaemonProblem(f"host {entry.name}: cannot run ssh: {error}", is_unreachable=True)
    if not result.returncode:
        return None
    output = result.stderr.decode(errors="replace").strip()
    if "--no-rejoin" in output:  # its usage error
        output = "its lighttime is 0.5.0 or earlier; install the same one on all machines"
    message = f"host {entry.name}: starting its daemon through ssh failed: {output}"
    return DaemonProblem(message, True, result.returncode != _SSH_ERROR_STATUS)


def _reach_daemon(client: DaemonClient, key: bytes) -> Machine | DaemonProblem:
    entry = client.entry
    try:
        try:
            return client.describe_machine()
        except ConnectionRefusedError:
            if entry.ssh is None:
                raise
        return _start_daemon(entry, key) or client.describe_machine()
    except AuthenticationError:
        return DaemonProblem(
            f"host {entry.name}: its daemon has a different cluster key, or is lighttime 0.1.0; "
            "set `key_file` to that key, or end the daemon with SIGTERM so that one with this key "
            "and version can start"
        )
    except OSError as error:
        return DaemonProblem(
            f"host {entry.name}: no daemon answers at {entry.address} port {entry.port} ({error}); "
            "start `lighttime host` there, or change the hosts file",
            is_unreachable=True,
        )
    except RunError as error:
        return DaemonProblem(str(error))


def connect_daemons(clients: Sequence[DaemonClient], key: bytes) -> list[Machine | DaemonProblem]:
    with ThreadPoolExecutor(len(clients)) as executor:
        return list(executor.map(lambda client: _reach_daemon(client, key), clients))


def reach_daemons(clients: Sequence[DaemonClient], key: bytes) -> list[Machine]:
    """Connect `clients`, or raise one `InputError` that names every unusable host."""
    results = connect_daemons(clients, key)
    raise_problems([result.message for result in results if isinstance(result, DaemonProblem)])
    return [result for result in results if isinstance(result, Machine)]
