"""One network namespace per daemon, on a bridge in the check's own private namespace."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from tests.support.cluster import wait_until

HUB = -1  # the index of the namespace of the launcher and the clients
_ISOLATION_VARIABLE = "LIGHTTIME_HISTORY_ISOLATED"
_UNUSED_MAC_ADDRESS = "02:00:00:00:00:ff"


def enter_private_network() -> None:
    """Execute this command again in a new network namespace, unless that has been done."""
    if not os.environ.get(_ISOLATION_VARIABLE):
        user_options = ["--map-root-user"] if os.geteuid() else []
        command = ["unshare", *user_options, "--net", *sys.orig_argv]
        os.execvpe("unshare", command, os.environ | {_ISOLATION_VARIABLE: "1"})


class Network(contextlib.ExitStack):
    """Drops packets silently, as a failed machine or link does. Needs `enter_private_network`."""

    def __init__(self, host_count: int) -> None:
        super().__init__()
        assert os.environ.get(_ISOLATION_VARIABLE), "the machine's own network must not change"
        self._pids = {HUB: os.getpid()}
        self._dropped_links: set[tuple[int, int]] = set()
        self._configure_interface(HUB, "link add eth0 type bridge")
        for index in range(host_count):
            self._pids[index] = self._create_namespace()
            peer = f"peer name eth0 netns {self._pids[index]}"
            self._run_ip(HUB, f"link add port{index} up master eth0 type veth {peer}")
            self._configure_interface(index)

    def _create_namespace(self) -> int:
        holder = self.enter_context(
            subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        )
        own_path, path = Path("/proc/self/ns/net"), Path(f"/proc/{holder.pid}/ns/net")
        wait_until(lambda: path.readlink() != own_path.readlink(), "the namespace exists")
        return holder.pid

    def _configure_interface(self, index: int, *commands: str) -> None:
        address = f"address add {self.get_address(index)}/24 dev eth0"
        self._run_ip(index, *commands, address, "link set eth0 up", "link set lo up")

    def _run_ip(self, index: int, *commands: str) -> None:
        command = [*self.get_command_prefix(index), "ip", "-batch", "-"]
        subprocess.run(command, input="\n".join(commands), text=True, check=True)

    def get_address(self, index: int) -> str:
        return f"10.46.0.{index + 2}"

    def get_command_prefix(self, index: int) -> list[str]:
        return ["nsenter", f"--net=/proc/{self._pids[index]}/ns/net"]

    def list_others(self, index: int) -> list[int]:
        return [other for other in self._pids if other != index]

    @contextlib.contextmanager
    def drop_packets(self, links: list[tuple[int, int]]) -> Iterator[None]:
        """Drop what each source sends to its target. Calls for one link may be nested."""
        new_links = set(links) - self._dropped_links
        self._dropped_links |= new_links
        suffix = f"lladdr {_UNUSED_MAC_ADDRESS} dev eth0 nud permanent"
        for source, target in new_links:
            self._run_ip(source, f"neigh replace {self.get_address(target)} {suffix}")
        yield
        for source, target in new_links:
            self._run_ip(source, f"neigh delete {self.get_address(target)} dev eth0")
        self._dropped_links -= new_links
