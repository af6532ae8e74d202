"""Random relay plans with a few flows of large products. A third of them are overloaded."""

from random import Random

from tests.support.scenarios import make_bidirectional_contacts, make_scenario

LAST_START, PLAN_END = 43_200, 50_400


def draw_starts(random, duration, min_gap, max_gap):
    starts, time = [], random.randint(0, max_gap)
    while time < LAST_START:
        starts.append(time)
        time += duration + random.randint(min_gap, max_gap)
    return starts


def draw_contacts(random, relays, rovers):
    """Return the contacts, and the sum over `relays` of the bytes that can pass each."""
    delay, loss = random.choice([5, 240, 600, 900]), random.choice([0, 0, 0, 1e-4, 1e-3, 5e-3])
    contacts, capacity = [], 0
    for relay in relays:
        duration, rate = random.choice([600, 1200, 3600]), random.choice([1e5, 2e5, 5e5])
        inbound_size = outbound_size = 0
        for time in draw_starts(random, duration, 600, random.choice([3000, 6000, 12_000])):
            contacts += make_bidirectional_contacts(
                relay, "earth", time, time + duration, rate, delay, loss
            )
            outbound_size += duration * rate / 8
        for time in draw_starts(random, 1200, 3000, 15_000) if random.random() < 0.25 else []:
            contacts += make_bidirectional_contacts(
                relay, "earth", time, time + 1200, 2e5, delay * 1.5, loss, "ka"
            )
            outbound_size += 1200 * 2e5 / 8
        for rover in rovers:
            rate = random.choice([3e5, 1e6, 2e6])
            for time in draw_starts(random, 600, 600, random.choice([3000, 8000, 15_000])):
                contacts += make_bidirectional_contacts(
                    rover, relay, time, time + 600, rate, 0.01, loss
                )
                inbound_size += 600 * rate / 8
        capacity += min(inbound_size, outbound_size)
    return contacts, capacity


def generate_product_plan(seed):
    random = Random(seed)
    relays = [f"r{index + 1}" for index in range(random.randint(1, 3))]
    rovers = ["rover", "lander"] if random.random() < 0.3 else ["rover"]
    contacts, capacity = draw_contacts(random, relays, rovers)
    load, flow_count, flows = random.uniform(0.15, 0.75) * capacity, random.randint(1, 4), []
    for index in range(flow_count):
        source = random.choice(rovers if not index or random.random() < 0.75 else relays)
        count = random.randint(2, 12)
        size = int(min(40e6, max(2e5, load / flow_count / count * random.uniform(0.6, 1.4))))
        flow = {"source": source, "destination": "earth", "count": count, "size": size}
        flow["lifetime"] = random.choice([10_800, 18_000, 28_800, 43_200])
        flow["start"] = random.randint(0, 4000)
        flow["interval"] = random.randint(300, 24_000 // count)
        flow["priority"] = random.choice([0, 1, 1, 1])
        if random.random() < 0.3:
            flow["deadline"] = int(flow["lifetime"] * random.uniform(0.4, 0.9))
        flows.append(flow)
    options = {"end": PLAN_END, "non_transit": rovers, "seed": seed}
    if random.random() < 0.25:
        max_size = max(flow["size"] for flow in flows)
        options["storage"] = {relay: int(max_size * random.uniform(6, 15)) for relay in relays}
    return make_scenario(contacts, flows, settings=["max_bundle_size=1 MB"], **options)
