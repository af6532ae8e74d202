"""A `Cluster` whose daemons a stand-in for OpenSSH starts on this machine."""

import contextlib
import os
import re
import signal
import sys
from pathlib import Path

from lighttime.cluster.local.process_lock import is_process_alive
from tests.support.cluster import Daemon, wait_until
from tests.support.paced_cluster import Cluster

SSH_SCRIPT = '#!/bin/sh\nfor command; do :; done\nexec sh -c "$command" >> "$0.log"\n'


class SshCluster(Cluster):
    """`directories` has each host's key `directory`, or None to omit it."""

    def __init__(self, testbed, monkeypatch):
        super().__init__(testbed)
        self.directories = {}
        path = testbed.directory / "bin/ssh"
        path.parent.mkdir()
        path.write_text(SSH_SCRIPT)
        path.chmod(0o700)
        path.with_suffix(".log").touch()
        monkeypatch.setenv("PATH", str(path.parent), prepend=os.pathsep)
        monkeypatch.setenv("XDG_STATE_HOME", str(testbed.directory / "state"))

    def start_daemons(self, *names):
        """Only choose their ports and directories."""
        for name in set(names) - set(self.daemons):
            directory = self.directories[name] = self.testbed.directory / name
            self.daemons[name] = Daemon(None, directory, self.testbed.reserve_port())

    def write_hosts_file(self, names):
        path = super().write_hosts_file(names)
        text = path.read_text()
        for name in names:
            keys = f'ssh = "{name}"\ncommand = "{Path(sys.executable).with_name("lighttime")}"\n'
            keys += f'directory = "{self.directories[name]}"\n' if self.directories[name] else ""
            text = text.replace(f'name = "{name}"\n', f'name = "{name}"\n{keys}')
        path.write_text(text)
        return path

    def find_daemons(self):
        """Return the process ID of each running daemon, by the name of its directory."""
        text = (self.testbed.directory / "bin/ssh.log").read_text()
        starts = re.findall(r"as pid (\d+); the log is .*/(.*)/daemon.log", text)
        return {name: int(pid) for pid, name in starts if is_process_alive(int(pid))}

    def shut_down(self, *directory_names):
        """End the launcher, and the daemons in `directory_names` or else all, with their nodes."""
        if self.launcher:
            self.launcher.kill()
        daemons = self.find_daemons()
        pids = [daemons[name] for name in directory_names or daemons]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):  # an idle one exits by itself
                os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not any(map(is_process_alive, pids)), "the daemons have exited")
