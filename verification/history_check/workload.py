"""The default scenario, the clients' routes, and their seeded submissions."""

import hashlib
import time
from random import Random

import msgspec
from msgspec.structs import replace
from pyd3tn.bundle7 import Bundle, serialize_bundle7

from lighttime.plan.constants import BULK, EXPEDITED, PRIORITY_NAMES
from lighttime.plan.model import Plan
from lighttime.scenario.model import Scenario
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario
from verification.history_check.records import Attempted

FIRST_SERVICE = 900_000
EXTERNAL_CREATION_TIME = 1_800_000_000  # Unix time; constant, so that a repeat has the same bytes
PLAN_END = 400_000
ORBIT_PERIOD = 200
MAX_BUNDLE_SIZE = 100_000
# An endpoint changes its receiver only after a disconnection, so two receivers can succeed in turn
# this many times only if a fault precedes every request.
MAX_CONTENDED_REQUESTS = 20


class Route(msgspec.Struct, frozen=True):
    source: str
    destination: str
    saves_files: bool  # `lighttime recv` reads the destination, rather than the Python API
    tcpcl_ports: tuple[int, int] | None = None  # if set, both endpoints are on external nodes


def _make_load(source: str, destination: str, size: int, interval: float, **options) -> dict:
    count = int(PLAN_END / interval)
    return make_flow(source, destination, size=size, interval=interval, count=count, **options)


def build_full_relay_scenario() -> Scenario:
    """Three rovers whose only path is a small relay, with a backlog for most of each downlink."""
    rovers = ["rover1", "rover2", "rover3"]
    contacts = [
        row
        for rover in rovers
        for row in make_bidirectional_contacts(rover, "relay", 0, PLAN_END, 2e6, 0.01)
    ]
    for start in range(0, PLAN_END, 1000):
        contacts += make_bidirectional_contacts(
            "relay", "ops", start + 300, start + 900, 800_000, 5
        )
    return make_scenario(
        contacts,
        [_make_load(rover, "ops", 20_000, 3, priority=BULK) for rover in rovers],
        end=PLAN_END,
        storage={"relay": 3_000_000},
    )


def build_default_scenario() -> Scenario:
    """Two rovers, two lossy relays and a ground network, with small budgets and four flows."""
    contacts = []
    for first, second in (("station1", "station2"), ("station1", "ops"), ("station2", "ops")):
        contacts += make_bidirectional_contacts(first, second, 0, PLAN_END, 1e8, 0.02)
    for start in range(0, PLAN_END - ORBIT_PERIOD, ORBIT_PERIOD):
        for rover, orbiter, offset in ((1, 1, 0), (2, 2, 0), (1, 2, 100), (2, 1, 100)):
            window = (start + offset, start + offset + 50)
            contacts += make_bidirectional_contacts(
                f"rover{rover}", f"orbiter{orbiter}", *window, 8e6, 0.01, 0.002
            )
        for index, offset in ((1, 20), (2, 70)):
            window = (start + offset, start + offset + 120)
            contacts += make_bidirectional_contacts(
                f"orbiter{index}", f"station{index}", *window, 8e6, 20, 0.005
            )

    flows = [
        _make_load("rover1", "ops", 32_000, 2, priority=BULK),
        _make_load("rover2", "station2", 500, 0.1, lifetime=400),
        _make_load("ops", "rover1", 1000, 5, priority=EXPEDITED),
        _make_load("station1", "rover2", 250_000, 100),
    ]
    return make_scenario(
        contacts,
        flows,
        end=PLAN_END,
        crashes=[("orbiter2", time, 60) for time in range(1500, PLAN_END, 3000)],
        storage={"rover2": 8_000_000, "orbiter1": 12_000_000},
        settings=[f"max_bundle_size={MAX_BUNDLE_SIZE}"],
    )


def choose_routes(plan: Plan, route_count: int, random: Random) -> list[Route]:
    """Return routes between the nodes of up to `route_count` flows of `plan`."""
    pairs = sorted({(flow.source.node, flow.destination.node) for flow in plan.flows})
    return [
        Route(
            *(f"ipn:{plan.nodes[node].number}.{FIRST_SERVICE + index}" for node in pair),
            saves_files=index == 1,
        )
        for index, pair in enumerate(random.sample(pairs, min(route_count, len(pairs))))
    ]


def create_external_route(plan: Plan, ports: tuple[int, int]) -> tuple[Route, list[str]]:
    """Return a route between external nodes behind the first flow's nodes, and `run` options."""
    first_number = max(node.number for node in plan.nodes) + 1
    endpoints, arguments = [], []
    for index, end in enumerate((plan.flows[0].source, plan.flows[0].destination)):
        endpoints.append(f"ipn:{first_number + index}.1")
        arguments.append(
            f"--tcpcl={plan.nodes[end.node].name}:{ports[index]}:{first_number + index}"
        )
    return Route(*endpoints, saves_files=False, tcpcl_ports=ports), arguments


def generate_attempt(route: Route, seed: int, index: int, speed: float) -> Attempted:
    """A fifth of the submissions have a lifetime of 0.01 to 10 wall seconds at `speed`.

    An external node learns no bundle ID by which to match a report, so its bundles do not expire.
    """
    label = f"{seed}-{route.source.rpartition('.')[2]}-{index}"
    random = Random(label)
    size = random.randint(0, random.choices([0, 2000, 50_000, 400_000], [1, 85, 12, 2])[0])
    has_green_part = random.random() < 0.1 and not route.saves_files
    attempt = Attempted(
        label=label,
        source=route.source,
        destination=route.destination,
        report_to=random.choice([route.source, route.destination]),
        size=size,
        green_size=random.randint(0, size) if has_green_part else 0,
        priority=random.choice(PRIORITY_NAMES),
        lifetime=speed * 10 ** random.uniform(-2, 1) if random.random() < 0.2 else None,
        has_key=random.random() < 0.7,
        speed=speed,
        wall_time=time.monotonic(),
    )
    if route.tcpcl_ports:
        return replace(attempt, green_size=0, lifetime=None, has_key=True, uses_tcpcl=True)
    return attempt


def generate_payload(attempt: Attempted) -> bytes:
    """For an external node, return its whole bundle, whose payload starts with the label."""
    payload = hashlib.shake_128(attempt.label.encode()).digest(attempt.size)
    if not attempt.uses_tcpcl:
        return payload
    return serialize_bundle7(
        attempt.source,
        attempt.destination,
        f"{attempt.label}\n".encode() + payload,
        creation_timestamp=EXTERNAL_CREATION_TIME,
        sequence_number=int(attempt.label.rpartition("-")[2]),
        lifetime=10**9,
    )


def parse_label(bundle: bytes) -> str:
    return Bundle.parse(bundle).payload_block.data.partition(b"\n")[0].decode()


def compute_digest(payload: bytes | bytearray) -> str:
    return hashlib.sha256(payload).hexdigest()[:24]
