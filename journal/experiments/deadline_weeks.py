"""The random Mars weeks of journal/timely-schedules.md. Import it from the repository's root."""

from random import Random

from lighttime.scenario.model import ErrorModel
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

MINUTE, HOUR, DAY = 60, 3600, 86_400
DAY_COUNT, PRODUCTS_PER_DAY = 7, 12
PLAN_END = (DAY_COUNT + 2) * DAY
ROVERS, ORBITERS = ["rover0", "rover1"], ["orbiter0", "orbiter1", "orbiter2"]
STATIONS = [f"station{index}" for index in range(4)]


def draw_contacts(random, loss):
    """Return the contacts, and the sum over the orbiters of the bytes that can pass each."""
    light_time, contacts, capacity = random.randint(4, 22) * MINUTE, [], 0
    for orbiter in ORBITERS:
        period, inbound_size, outbound_size = random.uniform(105, 130) * MINUTE, 0, 0
        for rover in ROVERS:
            time, rate = random.uniform(0, 4) * period, random.choice([256e3, 512e3, 1e6, 2e6])
            while time < PLAN_END - HOUR:
                end = time + random.uniform(8, 15) * MINUTE
                contacts += make_bidirectional_contacts(rover, orbiter, time, end, rate, 0.01, loss)
                inbound_size += (end - time) * rate / 8
                time += period * random.choice([1, 3, 5, 6])
        time, rate = random.uniform(0, 10) * HOUR, random.choice([64e3, 128e3, 256e3, 512e3, 1e6])
        while time < PLAN_END - 7 * HOUR:
            end, station = time + random.uniform(1.5, 6) * HOUR, random.choice(STATIONS)
            contacts += make_bidirectional_contacts(
                orbiter, station, time, end, rate, light_time, loss
            )
            outbound_size += (end - time) * rate / 8
            time = end + random.uniform(4, 16) * HOUR
        capacity += min(inbound_size, outbound_size)
    for station in STATIONS:
        contacts += make_bidirectional_contacts(station, "operations", 0, PLAN_END, 1e8, 0.05)
    return contacts, capacity


def generate_week(seed, loss=0.005, damaged_share=0.06):
    random = Random(seed)
    contacts, capacity = draw_contacts(random, loss)
    daily_size = random.uniform(0.25, 0.8) * capacity * DAY / PLAN_END
    mean_size = daily_size / len(ROVERS) / PRODUCTS_PER_DAY
    is_prioritized, flows = random.random() < 0.5, []
    for rover in ROVERS:
        for priority, size_factor, hours in ((1, 0.4, 17), (1, 1, 24), (0, 1.6, 30)):
            count = DAY_COUNT * PRODUCTS_PER_DAY // 3
            times = sorted(random.uniform(0, DAY_COUNT * DAY) for _ in range(count))
            sizes = [int(mean_size * size_factor * random.uniform(0.3, 1.7)) for _ in times]
            flow = make_flow(rover, "operations", deadline=random.uniform(hours, hours + 6) * HOUR)
            flow["priority"] = priority if is_prioritized else 1
            flows.append(flow | {"submissions": list(zip(times, sizes, strict=True))})
    error_model = ErrorModel(lost=damaged_share / 3, cut_short=damaged_share * 2 / 3)
    options = {"end": PLAN_END, "non_transit": ROVERS, "error_model": error_model, "seed": seed}
    if random.random() < 0.3:
        options["storage"] = {name: int(daily_size * random.uniform(0.5, 2)) for name in ORBITERS}
    return make_scenario(contacts, flows, **options)
