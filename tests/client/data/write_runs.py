"""`write_runs.py N` writes version-N-runs.tar.xz in the current directory, which must be empty.

Run it with lighttime at commit f0a6cc7 for format version 1, and at 12d4a8f for version 2.
"""

import json
import os
import subprocess
import sys
import tarfile
import time
from importlib import import_module
from pathlib import Path

from lighttime.client import Client, Submission

VERSION = sys.argv[1]
HOST_MODULES = {"1": "lighttime.cluster.local_host", "2": "lighttime.cluster.local.local_host"}
CONTACTS = """source,destination,start,end,rate,delay
rover,relay,0,5000,1 Mbit/s,0.02
relay,rover,0,5000,1 Mbit/s,0.02
relay,earth,0,2000,1 Mbit/s,30
earth,relay,0,2000,1 Mbit/s,30
relay,earth,4000,5000,1 Mbit/s,30
earth,relay,4000,5000,1 Mbit/s,30
"""
SCENARIO = f"""name = "version-{VERSION}"
[files]
planned_contacts = "contacts.csv"
[[flows]]
name = "science"
source = "rover"
destination = "earth"
size = "2500 B"
interval = "100 s"
end = "4000 s"
"""


def run_command(*arguments):
    command = [sys.executable, "-m", "lighttime", *arguments]
    return subprocess.Popen(command, stdout=subprocess.PIPE)


def submit_files(client, *names, **options):
    submissions = [Submission("earth:7", n.encode() * 200, name=n, **options) for n in names]
    return client.submit_many("rover:7", submissions)


def write_run(name):
    options = ("--out", name, "--speed", "1000", "--set", "max_bundle_size=1500")
    launcher = run_command("run", "scenario.toml", *options)
    with Client(name) as client, client.open_receiver("earth:7") as receiver:
        submit_files(client, "acknowledged")
        receiver.acknowledge(receiver.receive())
        submit_files(client, "handed over")
        receiver.receive()
        submit_files(client, "green", green_size=500)
        (receipt,) = submit_files(client, "expired", lifetime=1)
        time.sleep((2200 - receipt.creation_time) / 1000)
        submit_files(client, "fragmented", *map(str, range(300)))
        time.sleep(0.3)
        if name == "finished":
            launcher.terminate()
        else:
            launcher.kill()
            kill_processes(Path(name))
        launcher.wait()
    for path in Path(name).rglob("*.json"):
        text = path.read_text().replace(os.getcwd(), "/runs")
        path.write_text(text.replace(f'"{os.uname().nodename}"', '"host"'))


def kill_processes(directory):
    run_id = json.loads((directory / "run.json").read_text())["layout"]["run_id"]
    import_module(HOST_MODULES[VERSION]).LocalHost(directory, run_id).kill_processes()


if __name__ == "__main__":
    Path("contacts.csv").write_text(CONTACTS)
    Path("scenario.toml").write_text(SCENARIO)
    with tarfile.open(f"version-{VERSION}-runs.tar.xz", "w:xz") as archive:
        for run_name in ("finished", "interrupted"):
            write_run(run_name)
            archive.add(run_name)
