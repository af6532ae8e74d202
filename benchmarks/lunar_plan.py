"""Write a plan whose few relays carry many large files from hundreds of surface assets.

    python benchmarks/lunar_plan.py DIRECTORY [--nodes 1000] [--days 1] [--seed 0] [--file-scale 1]

Assets send to a base, bases to two orbiters, and those through three stations to two centers.
A day of 1,000 nodes offers about 24 GB, which five nodes store.
"""

import argparse
import json
from pathlib import Path
from random import Random

DAY = 86_400
DRAIN_TIME = DAY // 4
NODES_PER_BASE = 25
NODES_PER_ORBITER = 160
CONTACT_COLUMNS = (
    "source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s),link_type,loss_rate"
)


class LunarPlan:
    """All times are in seconds."""

    def __init__(self, node_count: int, duration: int, seed: int, file_scale: float) -> None:
        self.duration, self.end = duration, duration + DRAIN_TIME
        self.contacts = [CONTACT_COLUMNS]
        self.flows: list[dict] = []
        random = self.random = Random(seed)
        centers, stations = ["center0", "center1"], ["station0", "station1", "station2"]
        orbiters = [f"orbiter{index}" for index in range(max(2, node_count // NODES_PER_ORBITER))]
        bases = [f"base{index}" for index in range(max(2, node_count // NODES_PER_BASE))]
        self.hubs = [*centers, *stations, *orbiters, *bases]
        assets = [f"asset{index}" for index in range(node_count - len(self.hubs))]
        self.numbers = {name: number for number, name in enumerate(self.hubs + assets, 1)}
        for index, station in enumerate(stations):
            for center in centers:
                self.add_passes(
                    (station, center), self.end, self.end, f"{10**9},0.05,proximity,0", 0
                )
            for orbiter in orbiters:
                radio = f"{10**8},1.3,proximity,0.001"
                self.add_passes((orbiter, station), DAY, 30_000, radio, (index - 1) * DAY / 3)
        for base in bases:
            for orbiter in random.sample(orbiters, 2):
                radio = f"{2 * 10**7},0.02,proximity,0.001"
                self.add_passes((base, orbiter), 7200, 2400, radio, -random.uniform(0, 7200))
        for asset in assets:
            pair, center = (asset, random.choice(bases)), random.choice(centers)
            period, length = random.uniform(2400, 5400), random.uniform(400, 900)
            radio = f"{4 * 10**6},0.005,proximity,0.001"
            self.add_passes(pair, period, length, radio, -random.uniform(0, period))
            file_size = int(file_scale * random.uniform(2e5, 3e6))
            self.add_flow(asset, center, random.randint(200, 2000), (120, 600), "normal")
            self.add_flow(asset, center, file_size, (3000, 9000), "bulk")
            self.add_flow(center, asset, 300, (7200, 20_000), "expedited")

    def add_passes(
        self, pair: tuple[str, str], period: float, length: float, radio: str, start: float
    ) -> None:
        """`radio` has the last four of CONTACT_COLUMNS."""
        while start < self.end:
            first, last = max(0, start), min(self.end, start + length)
            if last > first + 1:
                for source, destination in (pair, pair[::-1]):
                    self.contacts.append(f"{source},{destination},{first:.3f},{last:.3f},{radio}")
            start += period

    def add_flow(
        self, source: str, destination: str, size: int, intervals: tuple[int, int], priority: str
    ) -> None:
        interval = self.random.randint(*intervals)
        start = self.random.randrange(min(interval, self.duration))
        self.flows.append(
            {
                "name": f"flow{len(self.flows)}",
                "src": f"ipn:{self.numbers[source]}.1",
                "dst": f"ipn:{self.numbers[destination]}.1",
                "adu_size": size,
                "interval": interval,
                "start_time": start,
                "end_time": self.duration,
                "ttl": DAY // 2,
                "priority": priority,
            }
        )

    def write_files(self, directory: Path, seed: int) -> None:
        nodes = [
            {
                "node_label": name,
                "node_name": name,
                "node_id": f"ipn:{number}.0",
                "storage_bytes": 2 * 10**10 if name in self.hubs else 10**9,
            }
            for name, number in self.numbers.items()
        ]
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "contacts.csv").write_text("\n".join(self.contacts) + "\n")
        (directory / "nodes.json").write_text(json.dumps(nodes))
        (directory / "traffic.json").write_text(json.dumps(self.flows))
        (directory / "scenario.toml").write_text(
            f'format_version = 1\nname = "lunar"\nseed = {seed}\nend = {self.end}\n\n[files]\n'
            'planned_contacts = "contacts.csv"\nnodes = "nodes.json"\ntraffic = "traffic.json"\n'
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--days", type=float, default=1)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--file-scale", type=float, default=1)
    options = parser.parse_args()
    plan = LunarPlan(options.nodes, int(options.days * DAY), options.seed, options.file_scale)
    plan.write_files(options.directory, options.seed)


if __name__ == "__main__":
    main()
