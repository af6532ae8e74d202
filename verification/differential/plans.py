"""Random plans with link policies, simultaneous links, deadlines, restarts and dense telemetry.

A plan has one or two regions, which may share their destination. Its files use only the keys of
release 0.4.0. Times are in seconds.
"""

import json
from pathlib import Path
from random import Random
from typing import NamedTuple

TRAFFIC_END, LAST_START, PLAN_END = 24_000, 46_000, 54_000
RETURN_RATE, GROUND_RATE = 256_000, 1_000_000_000
LIFETIMES = (5400, 10_800, 18_000, 28_800, 43_200, None, None)
MAX_FLOW_SIZE = 1e9  # limits the replay's time
CONTACT_HEADER = "source,destination,start (s),end (s),rate (bit/s),delay (s),loss,link type"


class Contact(NamedTuple):
    source: str
    destination: str
    start: int
    end: int
    rate: int
    delay: float
    loss: float
    link_type: str

    def measure_volume(self) -> float:
        return (min(self.end, LAST_START) - self.start) * self.rate / 8


class RandomPlan:
    """Another `variant` has other segment losses, and its flows start a few seconds later."""

    def __init__(self, seed: int, variant: int = 0) -> None:
        self._loss_seed, self._start_delay = seed + variant * 1_000_000, 7 * variant
        # Only such rates permit fragments above 1 MB.
        self._rate_factor = 40 if seed % 10 == 9 else 1
        self._random = random = Random(seed)
        self._contacts: list[Contact] = []
        self._nodes: dict[str, dict] = {}
        self._tables: dict[str, list[dict]] = {"flows": [], "policies": [], "faults": []}
        self._has_policies = random.random() < 0.3
        self._deadline_share = random.choice([0, 0.4, 0.4, 0.8])
        self._add_region("a", "earth")
        if random.random() < 0.2:
            self._add_region("b", random.choice(["earth", "base"]))
        if random.random() < 0.5:  # over 2,000 submissions get no reservations
            first = self._tables["flows"][0]
            self._add_flow(first["source"].partition(":")[0], "earth", size=1000, count=2100)
        if random.random() < 0.25:
            self._add_restarts()

    def _draw_passes(self, duration: int) -> list[tuple[int, int]]:
        random = self._random
        max_gap = random.choice([4000, 9000, 20_000])
        passes, time = [], random.randint(0, max_gap)
        while time < LAST_START:
            passes.append((time, time + duration))
            time += duration + random.randint(600, max_gap)
        return passes

    def _add_link(self, sender, receiver, passes, rate, delay, loss, link_type) -> float:
        """Add `passes` in both directions, and return their volume toward `receiver`."""
        rate = int(min(GROUND_RATE, rate * self._rate_factor))
        contacts = [
            Contact(sender, receiver, *times, rate, delay, loss, link_type) for times in passes
        ]
        return_rate = RETURN_RATE if self._rate_factor == 1 else rate
        self._contacts += contacts
        self._contacts += [
            item._replace(source=receiver, destination=sender, rate=return_rate)
            for item in contacts
        ]
        for node in (sender, receiver):
            self._nodes.setdefault(node, {"name": node})
        return sum(contact.measure_volume() for contact in contacts)

    def _add_downlinks(self, orbiter: str, stations: list[str], delay: float, loss: float) -> float:
        random = self._random
        if random.random() < 0.2:
            passes, rate = [(0, PLAN_END)], random.choice([32e3, 64e3, 256e3])
        else:
            passes = self._draw_passes(random.choice([900, 1800, 3600]))
            rate = random.choice([1e5, 3e5, 1e6, 2e6])
        volume = self._add_link(orbiter, random.choice(stations), passes, rate, delay, loss, "x")
        if random.random() < (0.9 if self._has_policies else 0.3):
            passes = passes if random.random() < 0.6 else self._draw_passes(1200)
            rate *= random.choice([1, 1, 4])
            station = random.choice(stations)
            volume += self._add_link(orbiter, station, passes, rate, delay, loss, "ka")
        return volume

    def _add_region(self, prefix: str, destination: str) -> None:
        random = self._random
        delay, loss = random.choice([1, 240, 600, 1200]), random.choice([0, 0, 0, 1e-4, 1e-3, 5e-3])
        orbiters = [f"{prefix}-orbiter{index}" for index in range(random.choice([1, 1, 2, 2, 3]))]
        rovers = [f"{prefix}-rover{index}" for index in range(random.choice([0, 1, 1, 2, 2]))]
        stations = [f"{prefix}-station{index}" for index in range(random.choice([0, 0, 1, 2]))]
        for station in stations:
            self._add_link(station, destination, [(0, PLAN_END)], GROUND_RATE, 0.02, 0, "ground")
        capacity = 0.0
        for orbiter in orbiters:
            volume = self._add_downlinks(orbiter, stations or [destination], delay, loss)
            inbound_volume = 0.0
            for rover in rovers:
                link = self._draw_passes(600), random.choice([5e5, 2e6, 8e6]), 0.01, loss, "uhf"
                inbound_volume += self._add_link(rover, orbiter, *link)
                self._nodes[rover]["transit"] = False
            capacity += min(volume, inbound_volume or volume)
            if rovers and random.random() < 0.15:
                self._nodes[orbiter]["storage"] = int(max(5e7, volume * random.uniform(0.2, 0.6)))
        load, flow_count = random.uniform(0.1, 0.9) * capacity, random.randint(1, 4)
        for _ in range(flow_count):
            source = random.choice(rovers if rovers and random.random() < 0.85 else orbiters)
            total_size = load / flow_count * random.uniform(0.3, 1.7)
            self._add_products(source, destination, total_size, orbiters)

    def _add_products(
        self, source: str, destination: str, total_size: float, orbiters: list[str]
    ) -> None:
        random = self._random
        count = random.choice([3, 8, 20, 60, 1200])
        size = int(min(total_size, MAX_FLOW_SIZE * min(8, self._rate_factor)) / count) + 1
        flow = self._add_flow(source, destination, size=size, count=count)
        flow["priority"] = random.choice(["bulk", *["normal"] * 5])
        if lifetime := random.choice(LIFETIMES):
            flow["lifetime"] = lifetime
        if random.random() < self._deadline_share:
            flow["deadline"] = int((lifetime or 30_000) * random.uniform(0.2, 0.9))
        if self._has_policies and random.random() < 0.5:
            endpoints = {key: flow[key] for key in ("source", "destination")}
            self._tables["policies"] += [
                {"node": node, **endpoints, "link_types": ["x", "uhf"]} for node in orbiters
            ]

    def _add_flow(self, source: str, destination: str, size: int, count: int) -> dict:
        random, service = self._random, len(self._tables["flows"]) + 1
        duration = random.choice([0.05, 0.5, 1]) * TRAFFIC_END
        flow = {
            "name": f"flow{service}",
            "source": f"{source}:{service}",
            "destination": f"{destination}:{service}",
            "size": size,
            "count": count,
            "start": random.randint(0, 4000) + self._start_delay,
            "interval": round(duration / count, 3),
        }
        self._tables["flows"].append(flow)
        return flow

    def _add_restarts(self) -> None:
        random = self._random
        node, period = random.choice(list(self._nodes)), random.choice([3600, 9000, 30_000])
        self._tables["faults"] += [
            {"kind": "crash", "node": node, "at": time, "duration": 60}
            for time in range(random.randint(1, period), LAST_START, period)
        ]

    def write_files(self, directory: Path, has_deadlines: bool = True) -> None:
        lines = [f"seed = {self._loss_seed}", f"end = {PLAN_END}"]
        lines += ["[files]", 'planned_contacts = "contacts.csv"']
        for name, rows in {"nodes": list(self._nodes.values()), **self._tables}.items():
            for row in rows:
                keys = [key for key in row if has_deadlines or key != "deadline"]
                lines += [f"[[{name}]]", *(f"{key} = {json.dumps(row[key])}" for key in keys)]
        rows = [CONTACT_HEADER, *(",".join(map(str, contact)) for contact in self._contacts)]
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "scenario.toml").write_text("\n".join(lines) + "\n")
        (directory / "contacts.csv").write_text("\n".join(rows) + "\n")
