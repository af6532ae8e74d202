"""Five kinds of plan with a large backlog, as scenario files.

In each, the necessary work grows at most in proportion to `scale`. Times are in seconds.
"""

import csv
import json
from collections.abc import Iterable
from itertools import combinations, pairwise
from pathlib import Path
from random import Random

HOUR = 3600
DAY = 24 * HOUR
CONTACT_COLUMNS = (
    "source",
    "destination",
    "start (s)",
    "end (s)",
    "rate (bit/s)",
    "delay (s)",
    "loss",
)
SUBMISSION_COLUMNS = ("time", "source", "destination", "size", "priority")


def list_contacts(
    pair: tuple[str, str], starts: range, duration: int, rate: int, delay: float, loss: float = 0
) -> list[tuple]:
    """Return a contact in each direction for each of `starts`."""
    return [
        (*ends, start, start + duration, rate, delay, loss)
        for start in starts
        for ends in (pair, pair[::-1])
    ]


def draw_submissions(
    random: Random, count: int, end: int, sizes: range, priorities: tuple[str, ...] = ("normal",)
) -> list[tuple]:
    """Return `count` evenly spaced submissions from the rover to Earth."""
    return [
        (index * end // count, "rover", "earth", random.choice(sizes), random.choice(priorities))
        for index in range(count)
    ]


def format_table(header: str, **values: str | float) -> str:
    return "".join([f"{header}\n", *(f"{key} = {json.dumps(values[key])}\n" for key in values)])


def format_flow(source: str, destination: str, **values: float) -> str:
    name = f"{source}-{destination}"
    return format_table("[[flows]]", name=name, source=source, destination=destination, **values)


def write_csv(path: Path, columns: tuple[str, ...], rows: list[tuple]) -> None:
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([columns, *rows])


def write_scenario(
    directory: Path,
    end: int,
    contacts: list[tuple],
    submissions: list[tuple] | None = None,
    tables: Iterable[str] = (),
) -> None:
    files = {"planned_contacts": "contacts.csv"}
    write_csv(directory / "contacts.csv", CONTACT_COLUMNS, contacts)
    if submissions:
        files["submissions"] = "submissions.csv"
        write_csv(directory / "submissions.csv", SUBMISSION_COLUMNS, submissions)
    parts = [f"end = {end}\n", format_table("[files]", **files), *tables]
    (directory / "scenario.toml").write_text("".join(parts))


def write_overbooked_link(directory: Path, random: Random, scale: int) -> None:
    """`scale` days of 5,000 submissions in two priorities, at twice the capacity of one link."""
    end = (scale + 2) * DAY
    contacts = list_contacts(("rover", "earth"), range(1800, end, 2 * HOUR), 600, 2_000_000, 1)
    sizes, priorities = range(500_000, 900_000), ("normal", "bulk", "bulk")
    submissions = draw_submissions(random, 5000 * scale, scale * DAY, sizes, priorities)
    write_scenario(directory, end, contacts, submissions)


def write_silent_outage(directory: Path, random: Random, scale: int) -> None:
    """`scale` days of 5,000 submissions at 30% load, during a silent outage of 10 days."""
    end = 16 * DAY
    contacts = list_contacts(("rover", "earth"), range(1800, end, 2 * HOUR), 600, 2_000_000, 0.01)
    submissions = draw_submissions(random, 5000 * scale, scale * DAY, range(80_000, 140_000))
    window = {"start": 2 * HOUR, "end": 10 * DAY}
    outage = format_table("[[faults]]", kind="outage", link="rover<->earth", **window)
    write_scenario(directory, end, contacts, submissions, [outage])


def write_full_hub(directory: Path, random: Random, scale: int) -> None:
    """A hub with 7 * `scale` children and 2 MB for each, at twice its trunk's capacity each way."""
    child_count, period = 7 * scale, 4 * HOUR
    trunk_rate = 10_000 * child_count
    contacts = list_contacts(("hub", "earth"), range(0, DAY, period), 2 * HOUR, trunk_rate, 1.3)
    tables = [format_table("[settings.nodes.hub]", storage=2_000_000 * child_count)]
    traffic = {"size": 75_000, "interval": 60, "end": DAY // 2, "lifetime": 8 * HOUR}
    for child in (f"child{index}" for index in range(child_count)):
        starts = range(random.randrange(period // 2), DAY - period, period)
        contacts += list_contacts((child, "hub"), starts, 2400, 256_000, 0.01)
        tables += [format_flow(child, "earth", **traffic), format_flow("earth", child, **traffic)]
    write_scenario(directory, DAY, contacts, tables=tables)


def write_updated_mesh(directory: Path, random: Random, scale: int) -> None:
    """A congested mesh of 20 nodes with `scale` versions of its plan, each lacking another pass."""
    names, end, period = [f"node{index}" for index in range(20)], 6 * HOUR, 5400
    pairs = sorted({*pairwise(names), *random.sample(list(combinations(names, 2)), 40)})
    contacts = []
    for pair in pairs:
        starts = range(random.randrange(period - 600), end, period)
        contacts += list_contacts(pair, starts, random.randint(180, 600), 1_000_000, 0.01, 0.001)
    traffic = {"size": 100_000, "interval": 3, "end": 2 * HOUR, "lifetime": 4 * HOUR}
    tables = [
        format_flow(source, random.choice([name for name in names if name != source]), **traffic)
        for source in names
    ]
    for version in range(1, scale):
        # The last two rows of a pair are its last pass.
        last_row = 2 * len(starts) * version
        path = directory / f"contacts{version}.csv"
        write_csv(path, CONTACT_COLUMNS, contacts[: last_row - 2] + contacts[last_row:])
        time = 2 * HOUR * version // scale
        tables.append(format_table("[[plan_updates]]", at=time, planned_contacts=path.name))
    write_scenario(directory, end, contacts, tables=tables)


def write_full_relay(directory: Path, random: Random, scale: int) -> None:
    """500 * `scale` submissions in a day, behind a 200 MB relay with a slow trunk."""
    end = 3 * DAY
    contacts = list_contacts(("rover", "relay"), range(1800, end, 2 * HOUR), 600, 8_000_000, 0.01)
    contacts += list_contacts(("relay", "earth"), range(0, end, 8 * HOUR), 6 * HOUR, 200_000, 600)
    submissions = draw_submissions(random, 500 * scale, DAY, range(300_000, 1_700_000))
    storage = format_table("[settings.nodes.relay]", storage=200_000_000)
    write_scenario(directory, end, contacts, submissions, [storage])


KINDS = {
    "overbooked-link": write_overbooked_link,
    "silent-outage": write_silent_outage,
    "full-hub": write_full_hub,
    "updated-mesh": write_updated_mesh,
    "full-relay": write_full_relay,
}
