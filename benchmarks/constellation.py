"""Replay a day of a low-orbit constellation: `python benchmarks/constellation.py [PLANES SLOTS]`.

Each satellite has always-on crosslinks in its plane, and crosslinks to the next planes that close
over the poles. One station per plane sees one satellite at a time and forwards to a control center.
"""

import json
import sys
import tempfile
from pathlib import Path
from random import Random

from replay import time_run

DAY = 86_400
END = DAY + 6 * 3600
HALF_ORBIT = 2850
POLAR_GAP = 500
PASS_PERIOD = 600


def write_scenario(directory: Path, plane_count: int, slot_count: int) -> None:
    random = Random(0)
    satellites = [f"sat{p}-{s}" for p in range(plane_count) for s in range(slot_count)]
    stations = [f"station{p}" for p in range(plane_count)]
    numbers = {name: index + 1 for index, name in enumerate(["center", *stations, *satellites])}
    rows = ["source,destination,start,end,rate(bps),delay(s),link_type,loss_rate"]

    def add_contact(first, second, start, end, rate, link_type, loss):
        for source, destination in ((first, second), (second, first)):
            rows.append(
                f"{source},{destination},{start},{min(end, END)},{rate},0.01,{link_type},{loss}"
            )

    flows = []
    for index, satellite in enumerate(satellites):
        plane, slot = divmod(index, slot_count)
        add_contact(
            satellite, f"sat{plane}-{(slot + 1) % slot_count}", 0, END, 10**7, "cross", 1e-4
        )
        for start in range(slot * 2 * HALF_ORBIT // slot_count % HALF_ORBIT, END, HALF_ORBIT):
            neighbor = f"sat{(plane + 1) % plane_count}-{slot}"
            add_contact(
                satellite, neighbor, start, start + HALF_ORBIT - POLAR_GAP, 10**7, "cross", 1e-4
            )
        downlink = {"src": f"ipn:{numbers[satellite]}.1", "dst": "ipn:1.1"}
        uplink = {"src": downlink["dst"], "dst": downlink["src"], "priority": "expedited"}
        for flow, size, interval in ((downlink, 64_000, 60), (uplink, 500, 7200)):
            times = {"start_time": random.randrange(interval), "end_time": DAY, "ttl": 6 * 3600}
            flows.append({**flow, **times, "adu_size": size, "interval": interval})
    for station in stations:
        add_contact(station, "center", 0, END, 10**8, "ground", 0)
        for start in range(random.randrange(PASS_PERIOD), END, PASS_PERIOD):
            add_contact(
                station, random.choice(satellites), start, start + 480, 5 * 10**7, "feeder", 1e-3
            )
    nodes = [
        {"node_label": name, "node_name": name, "node_id": f"ipn:{number}.0"}
        for name, number in numbers.items()
    ]
    (directory / "nodes.json").write_text(json.dumps(nodes))
    (directory / "traffic.json").write_text(json.dumps(flows))
    (directory / "planned_contacts.csv").write_text("\n".join(rows))


def main() -> None:
    plane_count, slot_count = map(int, sys.argv[1:] or (6, 11))
    with tempfile.TemporaryDirectory() as directory:
        write_scenario(Path(directory), plane_count, slot_count)
        _, _, line = time_run(Path(directory), Path(directory, "run"), ["--payload", "virtual"])
    print(f"{plane_count} planes of {slot_count} satellites, one day: {line}")


if __name__ == "__main__":
    main()
