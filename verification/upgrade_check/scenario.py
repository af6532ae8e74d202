"""A scenario that every release reads: a Mars relay with a late and an unreachable destination."""

from pathlib import Path

SPEED = 600
PLAN_END_S = 50_000
LANDER_CONTACT_START_S = 46_000
TRAFFIC_END_S = 36_000
COMMAND_INTERVAL_S = 600
COMMAND_SIZE = 200
SCIENCE_SIZE = 5000
TWO_WAY_CONTACTS = [
    ("rover", "orbiter", 0, PLAN_END_S, 0.01),
    ("orbiter", "earth", 0, PLAN_END_S - 1000, 600),
    ("orbiter", "lander", LANDER_CONTACT_START_S, PLAN_END_S, 0.01),
]
FLOW = """
[[flows]]
name = "{}"
source = "{}:2"
destination = "{}:2"
size = "{} B"
interval = "{} s"
count = {}
lifetime = "12 h"
priority = "{}"
"""


def write_scenario(science_interval_s):
    """Write `scenario/`, and return the number and the bytes of the flows' submissions."""
    rows = ["source,destination,start,end,rate (kbit/s),delay (s),loss rate"]
    for first, second, start, end, delay in TWO_WAY_CONTACTS:
        for source, destination in ((first, second), (second, first)):
            rows.append(f"{source},{destination},{start},{end},2000,{delay},0.001")
    rows.append("probe,orbiter,0,600,2000,0.01,0")
    text = 'format_version = 1\nname = "upgrade"\n[files]\nplanned_contacts = "contacts.csv"\n'
    for number, name in enumerate(["rover", "orbiter", "earth", "lander", "probe"], 1):
        text += f'[[nodes]]\nname = "{name}"\nid = "ipn:{number}.0"\nstorage = "1 GB"\n'
    submission_count = total_size = 0
    for name, source, destination, size, interval_s, priority in [
        ("science", "rover", "earth", SCIENCE_SIZE, science_interval_s, "bulk"),
        ("commands", "earth", "rover", COMMAND_SIZE, COMMAND_INTERVAL_S, "expedited"),
    ]:
        count = TRAFFIC_END_S // interval_s
        text += FLOW.format(name, source, destination, size, interval_s, count, priority)
        submission_count += count
        total_size += count * size
    Path("scenario").mkdir()
    Path("scenario/contacts.csv").write_text("\n".join(rows) + "\n")
    Path("scenario/scenario.toml").write_text(text)
    return submission_count, total_size
