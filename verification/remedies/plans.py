"""A random plan as the rows of a user's files, and the edits that a request asks for."""

import copy
import re
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from typing import Any

from lighttime.plan.constants import SECOND
from lighttime.plan.units import parse_duration

END = 6000  # seconds
_LINK = r"(\w+)->(\w+) \(default\)"
Table = dict[str, Any]


@dataclass
class PlanFiles:
    header: Table
    contacts: list[Table] = field(default_factory=list)
    submissions: list[Table] = field(default_factory=list)
    tables: dict[str, list[Table]] = field(default_factory=dict)  # such as [[flows]]

    def write_files(self, directory: Path) -> Path:
        def format_csv(titles: str, rows: list[Table]) -> str:
            return "\n".join([titles, *(",".join(map(str, row.values())) for row in rows), ""])

        def format_keys(table: Table) -> list[str]:
            return [f"{key} = {value!r}" for key, value in table.items()]

        lines = [*format_keys(self.header), "files.planned_contacts = 'contacts.csv'"]
        lines += ["files.submissions = 'submissions.csv'"] * bool(self.submissions)
        for name, tables in self.tables.items():
            lines += [line for table in tables for line in (f"[[{name}]]", *format_keys(table))]
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "scenario.toml").write_text("\n".join(lines))
        titles = "source,destination,start (s),end (s),rate (kbit/s),delay (s),loss"
        (directory / "contacts.csv").write_text(format_csv(titles, self.contacts))
        titles = "name,time (s),source,destination,size (B),priority,flow,deadline (s)"
        (directory / "submissions.csv").write_text(format_csv(titles, self.submissions))
        return directory

    def apply_request(self, lines: list[str]) -> tuple["PlanFiles", list[str]]:
        """Return the files with the edits of a `request.txt`, and its `--set` values."""
        edited, assignments = copy.deepcopy(self), []

        def find_contact(source: str, destination: str, end: str) -> Table:
            key = source, destination, _parse_seconds(end)
            keys = [(row["source"], row["destination"], row["end"]) for row in self.contacts]
            return edited.contacts[keys.index(key)]

        for line in (line for line in lines if not line.startswith("#")):
            if match := re.fullmatch(
                f"extend the contact {_LINK} that ends at (.*) until (.*)", line
            ):
                find_contact(*match.group(1, 2, 3))["end"] = _parse_seconds(match[4])
            elif match := re.fullmatch(
                f"add a contact {_LINK} from (.*) to (.*), .* at (.*)", line
            ):
                times = {"start": _parse_seconds(match[3]), "end": _parse_seconds(match[4])}
                edited.contacts.append(find_contact(*match.group(1, 2, 5)) | times)
            elif match := re.fullmatch(r"defer .* submissions of (\w+) .*: (.*)", line):
                (flow,) = (item for item in edited.tables["flows"] if item["name"] == match[1])
                if values := re.fullmatch(r"set its interval to (.*), and any count.*", match[2]):
                    flow["interval"] = values[1]
                else:
                    edited.tables["flows"].remove(flow)
            elif match := re.fullmatch(r"defer (\w+) .*", line):
                edited.submissions = [row for row in edited.submissions if row["name"] != match[1]]
            else:
                assignments.append(line)
        return edited, assignments


def _parse_seconds(text: str) -> float:
    return parse_duration(text) / SECOND


def _add_passes(files: PlanFiles, random: Random, node: str, peer: str) -> None:
    """Add periodic passes in both directions, and perhaps a fault that names one of them."""
    delay = random.choice([5, 30]) if peer == "earth" else 0.01
    rate, loss = random.choice([16, 32, 64]), random.choice([0, 0, 0, 0.01])
    starts = range(random.randrange(700), END - 400, random.randrange(700, 1500))
    for start in starts:
        times = {"start": start, "end": start + random.randrange(100, 250)}
        for source, destination, values in (node, peer, (rate, loss)), (peer, node, (16, 0)):
            row = {"source": source, "destination": destination} | times
            files.contacts.append(row | {"rate": values[0], "delay": delay, "loss": values[1]})
    fault: Table = {"link": f"{node}<->{peer}", "at": random.choice(starts[:3]) + 50}
    match kind := random.choice(["lost", "cut_short", "late", "interrupted", "outage", "", ""]):
        case "lost":
            files.tables["faults"].append(fault | {"kind": kind})
        case "outage":
            start = fault.pop("at")
            files.tables["faults"].append(
                fault | {"kind": kind, "start": start, "end": start + 600}
            )
        case "cut_short" | "late" | "interrupted":
            files.tables["faults"].append(fault | {"kind": kind, "duration": 80})


def generate_plan(seed: int) -> PlanFiles:
    """Up to two rovers send periodic and listed products through up to two orbiters."""
    random = Random(seed)
    header: Table = {"end": END, "seed": seed, "start": random.choice([0, 0, 40])}
    header["acquisition_time"] = random.choice([0, 10])
    header["error_model.cut_short"] = random.choice([0, 0, 0, 0.05])
    files = PlanFiles(header, tables={"nodes": [], "flows": [], "faults": []})
    rovers, orbiters = (
        [f"{name}{number}" for number in range(random.randint(1, 2))]
        for name in ("rover", "orbiter")
    )
    for name in [*rovers, *orbiters]:
        storage = random.choice(["500 kB", "1 MB", "10 MB", "10 MB"])
        files.tables["nodes"].append({"name": name, "storage": storage})
    files.tables["nodes"].append({"name": "earth", "antennas": random.choice([1, 2])})
    for orbiter in orbiters:
        _add_passes(files, random, orbiter, "earth")
        for rover in rovers:
            _add_passes(files, random, rover, orbiter)
    for rover in rovers:
        flow: Table = {"name": f"{rover}_maps", "source": rover, "destination": "earth"}
        flow |= {"size": random.choice([20_000, 50_000]), "interval": random.randrange(120, 400)}
        flow |= {"start": 50, "end": 2500, "lifetime": random.choice([2000, 3500, 6000])}
        files.tables["flows"].append(flow | {"priority": random.choice(["bulk", "normal"])})
    for index in range(random.randint(0, 5)):
        is_urgent = random.random() < 0.5
        files.submissions.append(
            {"name": f"product{index}", "time": random.randrange(50, 2500)}
            | {"source": random.choice(rovers), "destination": "earth"}
            | {"size": random.randrange(20_000, 150_000), "priority": "normal"}
            | {"flow": "urgent" if is_urgent else "routine", "deadline": 1800 if is_urgent else END}
        )
    return files
