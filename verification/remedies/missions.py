"""Random combinations of a scenario's features, as the rows and keys of a user's own files."""

import copy
import re
import tempfile
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from typing import Any

import polars as pl

from lighttime import apply_changes, build_scenario
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.units import parse_duration, parse_rate
from lighttime.scenario.changed_files import load_changed_scenario
from lighttime.scenario.model import Scenario

END = 6000  # seconds, like all times here
TRAFFIC_START = 400  # after every change, and before every pass that a change affects
SLOT = 400  # a pair of nodes has at most one planned, added or candidate pass in each
UPDATE_TIME = 4 * SLOT
START, STOP, RATE, DELAY = "start (s)", "end (s)", "rate (bit/s)", "delay (s)"
Table = dict[str, Any]
_LINK = r"(\w+)->(\w+) \(\w+\)"
_CONTACT_REQUEST = (
    f"(extend the|add a) contact {_LINK} (?:that ends at|from) (.*?) (?:until|to) ([^,]*)(.*)"
)


def _get_link(row: Table) -> tuple[str, str]:
    return row["source"], row["destination"]


def _cut_rows(rows: list[Table], link: set[str], start: float, end: float) -> list[Table]:
    """Remove `start:end` from the rows between the nodes `link`."""
    return [
        part
        for row in rows
        for part in (
            [row | {STOP: min(row[STOP], start)}, row | {START: max(row[START], end)}]
            if set(_get_link(row)) == link
            else [row]
        )
        if part[START] < part[STOP]
    ]


def _parse_seconds(text: str) -> float:
    return parse_duration(text) / SECOND


@dataclass
class Mission:
    keys: Table  # of `scenario.toml`
    contacts: list[Table] = field(default_factory=list)
    submissions: list[Table] = field(default_factory=list)
    backlog: list[Table] = field(default_factory=list)
    actual: list[Table] = field(default_factory=list)
    actual_values: Table = field(default_factory=dict)  # a rate factor and a loss, toward Earth
    update: list[Table] = field(default_factory=list)
    candidates: list[Table] = field(default_factory=list)
    changes: list[Table] = field(default_factory=list)
    is_scripted: bool = False  # `changes` are [[changes]], instead of a chain of what-if options

    def load_scenario(self) -> Scenario:
        """Each option of a chain starts from the written files of the previous one."""
        with tempfile.TemporaryDirectory(prefix="lighttime-") as directory:

            def write_rows(name: str, rows: list[Table]) -> str:
                path = Path(directory, f"{name}.csv")
                pl.DataFrame(rows, strict=False, infer_schema_length=None).write_csv(path)
                return str(path)

            changes, keys = copy.deepcopy(self.changes), copy.deepcopy(self.keys)
            for index, change in enumerate(changes):
                if rows := change.pop("add_contacts", None):
                    change["add_contacts"] = write_rows(f"added{index}", rows)
            if self.update:
                path = write_rows("update", self.update)
                keys["plan_updates"] = [{"at": UPDATE_TIME, "planned_contacts": path}]
            scenario = build_scenario(
                self.contacts,
                submissions=self.submissions or None,
                backlog=self.backlog or None,
                actual_contacts=self.actual or None,
                candidate_passes=self.candidates or None,
                changes=changes * self.is_scripted,
                **keys,
            )
            for change in changes * (not self.is_scripted):
                option = apply_changes(scenario, change.pop("at") - keys["start"], **change)
                scenario = load_changed_scenario(option, option.settings, [])
            return scenario

    def convert_to_actual(self, row: Table) -> Table:
        if not row["destination"].startswith("station") or row["source"] == "earth":
            return row
        rate = row[RATE] * self.actual_values["rate_factor"]
        return row | {RATE: round(rate), "loss": self.actual_values["loss"] or row["loss"]}

    def _add_own_rows(self, rows: list[Table], actual_rows: list[Table]) -> None:
        for row in rows:
            for table in filter(None, [self.contacts, self.update]):
                others = [item for item in table if _get_link(item) != _get_link(row)]
                same = [item for item in table if _get_link(item) == _get_link(row)]
                table[:] = [
                    *others,
                    *_cut_rows(same, {*_get_link(row)}, row[START], row[STOP]),
                    row,
                ]
        self.actual += actual_rows * bool(self.actual)

    def merge_changes(self) -> "Mission":
        """Return the mission whose own files have the changes."""
        own = copy.deepcopy(self)
        changes, own.changes = own.changes, []
        links = {_get_link(row) for row in self.contacts}
        for change in changes:
            for item in change.get("cancel", []):
                period = set(item["link"].split("<->")), item["start"], item["end"]
                own.contacts, own.update = (
                    _cut_rows(rows, *period) for rows in (own.contacts, own.update)
                )
                for fault in own.keys["faults"]:
                    fault["is_optional"] = True
            rows = change.get("add_contacts", [])
            actual_rows = [
                own.convert_to_actual(row) if _get_link(row) in links else row for row in rows
            ]
            for row in rows:
                others = [item for item in own.actual if _get_link(item) != _get_link(row)]
                same = [item for item in own.actual if _get_link(item) == _get_link(row)]
                own.actual = others + _cut_rows(same, {*_get_link(row)}, row[START], row[STOP])
            own._add_own_rows(rows, actual_rows)
            own.keys["faults"] += change.get("faults", [])
            for table, values in change.get("settings", {}).items():
                own.keys["settings"].setdefault(table, {}).update(values)
        rules = [rule for change in changes for rule in change.get("products", [])]
        for rule in rules:
            for row in own.submissions + own.keys["flows"]:
                if row["name"] == rule.get("name", rule.get("flow")):
                    row["priority"] = rule.get("priority")
        own.submissions = [row for row in own.submissions if row["priority"]]
        own.keys["flows"] = [row for row in own.keys["flows"] if row["priority"]]
        own._remove_unmatched_faults()
        return own

    def _remove_unmatched_faults(self) -> None:
        """The loader refuses a fault whose contacts have all been cancelled."""
        faults, kept_faults = self.keys["faults"], []
        for fault in faults:
            self.keys["faults"] = [fault]
            try:
                if fault.pop("is_optional", False):
                    self.load_scenario()
                kept_faults.append(fault)
            except InputError as error:
                assert re.search("no planned contact|no link", str(error)), error
        self.keys["faults"] = kept_faults

    def _add_requested_row(self, row: Table, template_end: float | None) -> None:
        """`row` lacks the values of its template, if it has one."""
        tables = [change.get("add_contacts", []) for change in reversed(self.changes)]
        owner, actual_rows = None, [row]
        if template_end is not None:

            def find_templates(rows: list[Table]) -> list[Table]:
                return [
                    item
                    for item in rows
                    if _get_link(item) == _get_link(row)
                    and item[START] < template_end <= item[STOP]
                ]

            owner = next(filter(find_templates, tables), None)
            templates = find_templates(owner or self.contacts)
            actual_rows = [(find_templates(self.actual) or templates)[0] | row]
            row = templates[0] | row
        if self.changes and not self.is_scripted:
            owner = self.changes[-1].setdefault("add_contacts", [])
        if owner is None:
            self._add_own_rows([row], actual_rows)
        else:
            owner.append(row)

    def _edit_later_setting(self, key: str, value: str | None, time: float) -> None:
        table, name = key.split(".", 1)
        for change in (item for item in self.changes if item["at"] == time):
            values = change.setdefault("settings", {}).setdefault(table, {})
            values.pop(name, None)
            values.update({name: value} if value else {})

    def _defer_flow(self, name: str, action: str) -> None:
        (flow,) = (item for item in self.keys["flows"] if item["name"] == name)
        if match := re.fullmatch(r"set its (interval|end) to ([^,]*).*", action):
            flow[match[1]] = match[2]
        if not match or _parse_seconds(str(flow["end"])) <= flow["start"]:
            self.keys["flows"].remove(flow)

    def apply_request(self, lines: list[str]) -> tuple["Mission", list[str]]:
        """Return the mission with the edits of a `request.txt`, and its `--set` values."""
        edited, assignments = copy.deepcopy(self), []
        for line in (line for line in lines if not line.startswith("#")):
            if match := re.fullmatch(
                _CONTACT_REQUEST,
                line,
            ):
                row: Table = {"source": match[2], "destination": match[3]}
                row |= {START: _parse_seconds(match[4]), STOP: _parse_seconds(match[5])}
                template_end = row[START]
                if values := re.fullmatch(", at (.*) with a delay of (.*)", match[6]):
                    template = next(r for r in self.candidates if _get_link(r) == _get_link(row))
                    row |= {RATE: parse_rate(values[1]), DELAY: _parse_seconds(values[2])}
                    row, template_end = template | row, None
                elif match[6]:
                    template_end = _parse_seconds(match[6].rpartition(" ends at ")[2])
                edited._add_requested_row(row, template_end)
            elif match := re.fullmatch(r"defer .* submissions of (\w+) .*: (.*)", line):
                edited._defer_flow(match[1], match[2])
            elif match := re.fullmatch(r"defer (\w+) .*", line):
                edited.submissions = [row for row in edited.submissions if row["name"] != match[1]]
            elif match := re.fullmatch(
                r"(?:remove|set) ([^= ]+)(?:=(.*) in| from) .* at (.*)", line
            ):
                edited._edit_later_setting(match[1], match[2], _parse_seconds(match[3]))
            else:
                assignments.append(line)
        names = {row["name"] for row in edited.submissions + edited.keys["flows"]}
        for change in edited.changes:
            rules = change.get("products", [])
            rules[:] = [rule for rule in rules if rule.get("name", rule.get("flow")) in names]
        return edited, assignments


class _Generator:
    """With `has_whole_passes`, changes add and cancel only whole passes.

    Only then are the random damage and the faults of a pass those of a plan's own file.
    """

    def __init__(self, seed: int) -> None:
        self.random = random = Random(seed)
        self.has_whole_passes = random.random() < 0.6
        self.pairs = [("rover", "orbiter1"), ("rover", "orbiter2")]
        self.pairs += [("orbiter1", "station1"), ("orbiter2", "station1"), ("orbiter1", "station2")]
        self.loss = random.choice([0, 0, 0.01])
        self.free_slots = {
            pair: random.sample(range(1, END // SLOT - 1), 10)
            for pair in (*self.pairs, ("orbiter2", "station2"))  # the plan lacks that link
        }
        self.passes: list[Table] = []  # one direction of each that is planned now
        keys: Table = {"end": END, "seed": seed, "start": random.choice([0, 0, 40]), "files": {}}
        self.mission = Mission(keys | {"faults": [], "settings": {}})

    def draw_pass(self, pair: tuple[str, str], slot: int | None = None) -> list[Table]:
        random = self.random
        start = SLOT * (slot or self.free_slots[pair].pop()) + random.randrange(50, 120)
        row = {START: start, STOP: start + random.randrange(100, 220), "link type": "radio"}
        row |= {RATE: random.choice([16_000, 32_000, 64_000]), "loss": self.loss}
        row[DELAY] = 0.01 if pair[0] == "rover" else 20.0
        return [row | {"source": ends[0], "destination": ends[1]} for ends in (pair, pair[::-1])]

    def draw_fault(self) -> Table:
        random = self.random
        row = random.choice(self.passes)
        link = random.choice([f"{row['source']}<->{row['destination']}", "station*<->orbiter*"])
        if row["source"] == "rover":
            link = random.choice([f"rover<->{row['destination']}", "rover->*"])
        period = {
            "link": link,
            "start": row[START] + 10,
            "end": row[START] + random.randrange(60, 1500),
        }
        faults = [
            period | {"kind": "outage", "announced": random.random() < 0.3},
            period | {"kind": "change", "rate": "12 kbit/s"},
            period | {"kind": "change", "loss": random.choice([0.02, 0.9, 1])},
            {"kind": "crash", "node": "orbiter1", "at": row[START], "duration": 200},
        ]
        if self.has_whole_passes:
            fault = {"link": link, "at": row[START] + 40}
            faults.append(fault | {"kind": "lost"})
            kind = random.choice(["late", "cut_short", "interrupted"])
            faults.append(fault | {"kind": kind, "duration": 50})
        return random.choice(faults)

    def draw_change(self, time: int) -> Table:
        random, mission = self.random, self.mission
        change: Table = {"at": time}
        if random.random() < 0.6:
            row = random.choice(self.passes)
            start, end = row[START] // SLOT * SLOT, row[START] // SLOT * SLOT + SLOT
            if not self.has_whole_passes:
                start, end = random.choice([(start, row[START] + 50), (row[STOP] - 50, end)])
            if sum(_get_link(item) == _get_link(row) for item in self.passes) > 1:
                self.passes.remove(row)
                link = f"{row['source']}<->{row['destination']}"
                change["cancel"] = [{"link": link, "start": start, "end": end}]
        if random.random() < 0.7:
            rows = self.draw_pass(random.choice([*self.free_slots]))
            if not self.has_whole_passes and random.random() < 0.5:
                row = random.choice(self.passes)
                times = {START: row[STOP] - random.choice([0, 30]), STOP: row[STOP] + 50}
                rows = [item | times for item in self.draw_pass(_get_link(row), 1)]
            else:
                self.passes.append(rows[0])
            change["add_contacts"] = rows
        if random.random() < 0.4:
            change["faults"] = [self.draw_fault()]
        rules = [{"name": row["name"]} for row in mission.submissions] + [{"flow": "maps"}]
        used = [rule for item in mission.changes for rule in item.get("products", [])]
        rules = [rule for rule in rules if not any(rule.items() <= item.items() for item in used)]
        if random.random() < 0.5:
            effect = random.choice(
                [{"drop": True}, {"priority": "bulk"}, {"priority": "expedited"}]
            )
            change["products"] = [random.choice(rules) | effect]
        if random.random() < 0.3:
            change["settings"] = {"routing": {"algorithm": random.choice(["sabr", "cgr"])}}
        return change

    def add_network(self) -> None:
        random, mission, keys = self.random, self.mission, self.mission.keys
        for pair in self.pairs:
            for _ in range(random.randint(2, 4)):
                mission.contacts += (rows := self.draw_pass(pair))
                self.passes.append(rows[0])
        ground = {START: 0, STOP: END, "link type": "ground", RATE: 10**6, "loss": 0, DELAY: 0.01}
        for station in "station1", "station2":
            for source, destination in (station, "earth"), ("earth", station):
                mission.contacts.append(ground | {"source": source, "destination": destination})
        keys["nodes"] = [{"name": "earth"}]
        for name in "rover", "orbiter1", "orbiter2":
            keys["nodes"].append(
                {"name": name, "storage": random.choice(["1 MB", "10 MB", "10 MB"])}
            )
        for name in "station1", "station2":
            keys["nodes"].append({"name": name} | {"antennas": random.choice([1, 2, 2])})
        keys["acquisition_time"] = random.choice([0, 10])
        keys["link_types"] = {"radio": {"efficiency": random.choice([1, 0.5])}}
        if self.has_whole_passes and random.random() < 0.3:
            keys["files"]["time_reference"] = ["station*", "earth", "rover"]

    def add_traffic(self) -> None:
        random, mission = self.random, self.mission
        ends = {"source": "rover", "destination": "earth"}
        flow = {"name": "maps", "size": random.choice([10_000, 40_000]), "priority": "normal"}
        flow |= {"interval": random.randrange(150, 400), "start": TRAFFIC_START, "end": 2200}
        mission.keys["flows"] = [ends | flow]
        for index in range(random.randint(4, 7)):
            is_urgent = random.random() < 0.4
            mission.submissions.append(
                {"name": f"product{index}", "time (s)": random.randrange(TRAFFIC_START, 2200)}
                | {"source": random.choice(["rover", "orbiter1"]), "destination": "earth"}
                | {"size (B)": random.randrange(20_000, 200_000), "priority": "normal"}
                | {"flow": "urgent" if is_urgent else "routine"}
                | {"deadline (s)": 2800 if is_urgent else END}
            )
        if random.random() < 0.2:
            mission.backlog = [{"node": "orbiter1", "size (B)": 50_000, "flow": "old"} | ends]

    def add_conditions(self) -> None:
        random, mission, keys = self.random, self.mission, self.mission.keys
        keys["faults"] = [self.draw_fault() for _ in range(random.randint(0, 2))]
        model: Table = {}
        if self.has_whole_passes and random.random() < 0.6:
            model[random.choice(["lost", "late", "cut_short"])] = random.choice([0.001, 0.1])
        if self.has_whole_passes and random.random() < 0.3:
            model["links"] = [{"link": "*->station*", "link_type": "radio", "rate_factor": 0.8}]
            model["links"][0]["rate_spread"] = 0.2
        if random.random() < 0.15:
            model["outages"] = [{"site": "station*", "mean_interval": 9000, "duration": 200}]
        if random.random() < 0.15:
            model["crashes"] = {"orbiter*": {"mean_interval": 20_000, "duration": 100}}
        keys["error_model"] = model
        mission.actual_values = {
            "rate_factor": random.choice([1, 0.5]),
            "loss": random.choice([0, 0.02]),
        }
        if random.random() < 0.35:
            mission.actual = [*map(mission.convert_to_actual, mission.contacts)]
            if self.has_whole_passes and random.random() < 0.5:
                row = random.choice(self.passes)
                mission.actual = _cut_rows(mission.actual, {*_get_link(row)}, row[START], row[STOP])
            keys["files"]["actual_coverage"] = "complete"
        if random.random() < 0.2:
            row = max(self.passes, key=lambda item: item[START])
            mission.update = _cut_rows(mission.contacts, {*_get_link(row)}, row[START], row[STOP])
            mission.update = copy.deepcopy(mission.update)
            self.passes.remove(row)
        if random.random() < 0.3:
            mission.candidates = [row for pair in self.pairs for row in self.draw_pass(pair)]


def generate_mission(seed: int, min_change_count: int = 0) -> Mission:
    """A rover and an orbiter send products to Earth, over two orbiters and two stations."""
    generator = _Generator(seed)
    random, mission = generator.random, generator.mission
    generator.add_network()
    generator.add_traffic()
    generator.add_conditions()
    keys, mission.is_scripted = mission.keys, random.random() < 0.35
    time = keys["start"] + random.choice([0, 100])
    for index in range(random.randint(min_change_count, 3)):
        mission.changes.append(
            generator.draw_change(time + (50 + 50 * index) * mission.is_scripted)
        )
    return mission
