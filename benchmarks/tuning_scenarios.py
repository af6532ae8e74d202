"""Small random relay networks for `tuning.py`. Times are in seconds."""

from itertools import product
from random import Random

from lighttime.scenario.model import ErrorModel, Scenario
from tests.support.scenarios import make_flow, make_scenario

HOUR = 3600
TRAFFIC_END, PLAN_END = 12 * HOUR, 36 * HOUR


def generate_scenario(seed: int) -> Scenario:
    """Return 1-2 rovers, 0-3 relays and 1-2 stations, with 10-70% of the bottleneck's load."""
    random = Random(seed)
    rovers, relays, stations = (
        [f"{prefix}{index}" for index in range(random.randint(*counts))]
        for prefix, counts in {"rover": (1, 2), "relay": (0, 3), "station": (1, 2)}.items()
    )
    light_time, loss = random.uniform(30, 1200), random.choice([0, 0.001, 0.005, 0.02])
    contacts, capacities = [], []
    tiers = [(rovers, relays, 0.01)] * bool(relays) + [(relays or rovers, stations, light_time)]
    for sources, destinations, delay in tiers:
        capacity = 0.0
        for source, destination in product(sources, destinations):
            period = random.uniform(1.5, 5) * HOUR
            duration = random.uniform(300, 900) + random.choice([0, 3]) * delay
            rate = random.choice([8_000, 32_000, 64_000])
            capacity += rate / 8 * duration * TRAFFIC_END / period
            for start in range(random.randrange(int(period)), PLAN_END - 2 * HOUR, int(period)):
                contacts.append((source, destination, start, start + duration, rate, delay, loss))
                contacts.append((destination, source, start, start + duration, 8000, delay, loss))
        capacities.append(capacity)
    for pair in product(stations, ["control"]):
        contacts += [(*hop, 0, PLAN_END, 1e7, 0.05) for hop in (pair, pair[::-1])]
    volume = int(random.uniform(0.1, 0.7) * min(capacities) / len(rovers))
    timing = {"lifetime": 24 * HOUR, "deadline": random.choice([14, 24]) * HOUR}
    flows = []
    for rover in rovers:
        count = random.choice([24, 60, 150])
        science = {"name": f"{rover}-science", "size": volume // count, "priority": 0}
        commands = {"name": f"{rover}-commands", "size": 500, "priority": 2, "interval": HOUR}
        interval = TRAFFIC_END / count
        flows.append(
            make_flow(rover, "control", count=count, interval=interval, **science | timing)
        )
        flows.append(make_flow("control", rover, count=12, **commands | timing))
    has_small_stores = random.random() < 0.5
    storage = {name: int(volume * random.uniform(0.8, 2)) for name in relays if has_small_stores}
    error_model = ErrorModel(lost=random.choice([0, 0.03]), cut_short=random.choice([0, 0.05]))
    return make_scenario(
        contacts, flows, storage=storage, end=PLAN_END, error_model=error_model, seed=seed
    )
