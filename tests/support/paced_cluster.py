"""A paced run on loopback daemons, whose hosts and disks a test replaces."""

import json
import shutil
from pathlib import Path

from lighttime.client import Client
from lighttime.cluster.manifest import read_manifest, update_manifest
from lighttime.scenario.writer import format_scenario, write_files
from tests.support.archives import extract_archive
from tests.support.cluster import find_local_hosts, wait_for_status, wait_until
from tests.support.scenarios import make_bidirectional_contacts, make_scenario

ARCHIVE_PATH = Path(__file__).parents[1] / "cluster/data/interrupted-mirrored-runs.tar.xz"


class Cluster:
    """A run of two nodes whose only contact is far away, so that every bundle stays in custody."""

    def __init__(self, testbed):
        self.testbed = testbed
        self.run_directory = testbed.directory / "run"
        self.daemons = {}
        self.launcher = None
        self.names = set()
        self.has_mirrors = True

    def start_daemons(self, *names):
        for name in names:
            port = self.daemons[name].port if name in self.daemons else None
            self.daemons[name] = self.testbed.start_daemon(name, port)

    def write_hosts_file(self, names):
        """Without weights, the nodes are on the first host and their mirrors on the others.

        Host v has `voter_only`.
        """
        path = self.testbed.write_hosts_file([self.daemons[name] for name in names])
        text = path.read_text().replace("weight = 1\n", "")
        text = text if self.has_mirrors else f"mirror = false\n{text}"
        path.write_text(text.replace('name = "v"', 'name = "v"\nvoter_only = true'))
        return path

    def start_run(self, names, *options):
        self.start_daemons(*names)
        scenario = make_scenario(
            make_bidirectional_contacts("rover", "earth", 900_000, 10**6, 1e5, 1), end=10**6
        )
        write_files(self.testbed.directory / "scenario", format_scenario(scenario))
        if names:
            options += ("--hosts", self.write_hosts_file(names))
        arguments = ("run", "scenario", "--out", "run", "--speed", 1, *options)
        self.launcher = self.testbed.start_command(*arguments)
        wait_for_status(self.run_directory, "running")
        self.submit_bundle("early")

    def unpack_run(self, name):
        """Restore a run of an earlier release, whose processes were killed on hosts a and b."""
        directory = self.testbed.directory
        extract_archive(ARCHIVE_PATH, directory / "archive")
        for path in (directory / "archive" / name).iterdir():
            path.rename(directory / path.name)
        shutil.rmtree(directory / "archive")
        ports = {name: self.testbed.reserve_port() for name in "ab"}
        for path in [directory / "run/run.json", *directory.rglob("assignment.json")]:
            record = json.loads(path.read_text())
            for host in record["layout"]["hosts"]:
                host["port"] = ports[host["name"]]
            path.write_text(json.dumps(record))
        key_file = str(self.testbed.key_file)
        layout = update_manifest(self.run_directory, key_file=key_file).layout
        addresses = [layout.get_address(host) for host in layout.node_hosts]
        path = self.run_directory / "endpoints.json"
        changes = {"key_file": key_file, "daemon_addresses": addresses}
        path.write_text(json.dumps(json.loads(path.read_text()) | changes))
        return ports

    def start_resume(self, names, *options):
        if self.launcher:
            self.launcher.kill()
        options += ("--hosts", self.write_hosts_file(names)) if names else ()
        self.launcher = self.testbed.start_command("resume", "run", *options)
        return self.launcher

    def begin_epoch(self, names, *options):
        epoch = read_manifest(self.run_directory).layout.epoch
        launcher = self.start_resume(names, *options)

        def is_deployed():
            assert launcher.process.poll() is None, launcher.read_output()
            manifest = read_manifest(self.run_directory)
            return manifest.layout.epoch > epoch and manifest.is_deployed

        wait_until(is_deployed, "a new epoch is deployed")

    def move_run(self, names, *options):
        self.begin_epoch(names, *options)
        wait_for_status(self.run_directory, "running")

    def block_mirrors(self, name):
        """Keep host `name` from filling mirrors; return the file whose deletion ends that."""
        run_id = read_manifest(self.run_directory).layout.run_id
        path = self.testbed.directory / name / "runs" / run_id / "mirrors"
        shutil.rmtree(path, ignore_errors=True)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
        return path

    def replace_disk(self, name, source=None):
        self.daemons[name].cut_power()
        self.testbed.scan_logs()
        shutil.rmtree(self.daemons[name].directory)
        if source:
            source.rename(self.daemons[name].directory)
        self.start_daemons(name)

    def copy_disk(self, name, copy_name):
        self.daemons[name].cut_power()
        copy = shutil.copytree(self.daemons[name].directory, self.testbed.directory / copy_name)
        self.start_daemons(name)
        wait_for_status(self.run_directory, "running")
        return copy

    def submit_bundle(self, name):
        with Client(self.run_directory) as client:
            client.submit("rover", "earth", name.encode(), name=name)
        self.names.add(name)

    def check_bundles(self):
        self.testbed.run_command("stop", "run")
        self.testbed.run_command("extract", "run", "--out", "out")
        paths = (self.testbed.directory / "out").rglob("[!.]*")
        saved = {path.name: path.read_text() for path in paths if path.is_file()}
        assert saved == {name: name for name in self.names}


def is_rejoined(daemon):
    """Return whether the daemon starts its nodes, rather than leaving or waiting for `resume`."""
    (host,) = find_local_hosts(daemon.directory)

    def has_decided():
        status = host.get_status()
        is_waiting = "waiting for `resume`" in daemon.command.read_output()
        return status.has_supervisor or not status.is_active or is_waiting

    wait_until(has_decided, "the daemon has decided")
    return host.get_status().has_supervisor
