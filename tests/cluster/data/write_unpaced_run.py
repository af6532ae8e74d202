"""Writes interrupted-unpaced-run.tar.xz in the current directory, which must be empty.

Run it with lighttime at commit c035798, uncompiled, so that the kill precedes the plan's end.
"""

import os
import subprocess
import sys
import tarfile
import time
from pathlib import Path

from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.manifest import read_manifest

KILL_TIME = 40_000 * 10**9
CONTACTS = """source,destination,start,end,rate,delay
rover,relay,0,200000,1 Mbit/s,0.02
relay,rover,0,200000,1 Mbit/s,0.02
relay,earth,190000,200000,1 Mbit/s,30
earth,relay,190000,200000,1 Mbit/s,30
"""
SCENARIO = """name = "unpaced"
[files]
planned_contacts = "contacts.csv"
[[flows]]
name = "science"
source = "rover"
destination = "earth"
size = "50 B"
interval = "100 s"
lifetime = "200000 s"
end = "180000 s"
"""

if __name__ == "__main__":
    Path("contacts.csv").write_text(CONTACTS)
    Path("scenario.toml").write_text(SCENARIO)
    directory = Path("run")
    arguments = ("run", "scenario.toml", "--out", directory)
    with subprocess.Popen([sys.executable, "-m", "lighttime", *arguments]) as launcher:
        while not (directory / "endpoints.json").exists():
            time.sleep(0.01)
        host = LocalHost(directory, read_manifest(directory).layout.run_id)
        while min(node.plan_time for node in host.get_status().nodes) < KILL_TIME:
            time.sleep(0.001)
        launcher.kill()
        host.kill_processes()
    for path in directory.rglob("*.json"):
        text = path.read_text().replace(os.getcwd(), "/runs")
        path.write_text(text.replace(f'"{os.uname().nodename}"', '"host"'))
    with tarfile.open("interrupted-unpaced-run.tar.xz", "w:xz") as archive:
        archive.add(directory)
