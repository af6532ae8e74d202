"""Seeded small networks with loss, outages, changing delays, crashes and mixed traffic."""

from itertools import combinations

from lighttime.scenario.resolve import build_run_config
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_scenario,
)

END = 12_000


def _make_contacts(random, first, second):
    if random.random() < 0.3:
        return make_bidirectional_contacts(first, second, 0, END, 1e7, 0.15)
    contacts = []
    delay = random.choice([0.01, 1, 200])
    loss = random.choice([0, 0.01, 0.1])
    start = random.uniform(0, 500)
    while start < END - 1000:
        end = start + random.uniform(20, 600)
        rate = random.choice([5e4, 1e6])
        contacts += make_bidirectional_contacts(
            first, second, start, end, rate, delay * random.uniform(1, 1.01), loss
        )
        start = end + random.choice([0, random.uniform(10, 1500)])
    return contacts[::2] if random.random() < 0.15 else contacts


def _make_flow(random, names):
    size = random.choice([200, 5000, 64_000, 300_000])
    return make_flow(
        *random.sample(names, 2),
        count=random.randint(5, 30),
        size=size,
        start=random.uniform(0, 500),
        interval=random.choice([0.5, 7, 100]),
        lifetime=random.choice([None, 300, 3000]),
        priority=random.randrange(3),
        green_size=random.choice([0, 0, size // 2, size]),
        retry=random.random() < 0.3,
    )


def make_random_scenario(random):
    names = list("abcde")[: random.randint(3, 5)]
    pairs = list(combinations(names, 2))
    outage_starts = [random.uniform(0, 2000) for _ in range(2)]
    return make_scenario(
        [contact for pair in pairs for contact in _make_contacts(random, *pair)],
        [_make_flow(random, names) for _ in range(5)],
        faults=[make_fault(*random.choice(pairs), start, start + 200) for start in outage_starts],
        crashes=sorted(
            ((name, random.uniform(10, 2000), random.choice([0, 3, 300])) for name in names[:2]),
            key=lambda crash: crash[1],
        ),
        storage={random.choice(names): random.choice([400_000, 3_000_000])},
        settings=["max_bundle_size=200 kB", f"ltp.checkpoint_interval={random.choice([0, 40])}"],
        end=END,
        seed=random.randrange(1000),
    )


def make_random_run_config(random, **options):
    return build_run_config(make_random_scenario(random), **options)


def make_random_relay_scenario(random):
    """Return lossless passes through relays whose stores hold less than a round trip's data."""
    relays = ["relay1", "relay2"][: random.randint(1, 2)]
    contacts = (
        make_bidirectional_contacts(*relays, 0, END, 2e5, 0.1)
        if relays[1:] and random.random() < 0.3
        else []
    )
    delay = random.choice([20, 100, 400])
    for relay in relays:
        for ends, hop_delay in ((("rover", relay), 0.01), ((relay, "earth"), delay)):
            start = random.uniform(0, 500)
            while start < END - 1000:
                end = min(END, start + random.choice([100, 600, 3000]))
                rows = make_bidirectional_contacts(
                    *ends, start, end, random.choice([2e5, 1e6]), hop_delay
                )
                contacts += rows[: 1 if random.random() < 0.15 else 2]
                start = end + random.uniform(0, 1500)
    flows = [
        make_flow(
            source,
            destination,
            count=random.randint(50, 200),
            size=random.choice([10_000, 100_000]),
            interval=random.choice([1, 40]),
            lifetime=random.choice([None, 600, 3000]),
            retry=random.random() < 0.3,
        )
        for source, destination in [("rover", "earth"), (relays[0], "earth"), ("earth", "rover")][
            : random.randint(1, 3)
        ]
    ]
    limited = [*relays, "rover"][: random.randint(1, 3)]
    return make_scenario(
        contacts,
        flows,
        storage={name: random.choice([600_000, 2_000_000]) for name in limited},
        settings=[f"routing.algorithm={random.choice(['sabr', 'balanced'])}"],
        end=END,
    )
