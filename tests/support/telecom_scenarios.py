"""Seeded scenario files that combine link types, antennas, linear delays and drawn outages.

Some also have actual contacts, plan updates, a backlog, a later start or receive times.
"""

import json

from lighttime import load_scenario

END = 12_000
NODES = ["rover", "orbiter1", "orbiter2", "dss1", "dss2", "earth"]


def _draw_contacts(random):
    lines = ["source,destination,start (s),end (s),rate (bit/s),delay (s),end delay (s),band"]
    for station in NODES[3:5]:
        for ends in f"{station},earth", f"earth,{station}":
            lines.append(f"{ends},0,{END},10000000,0.05,,ground")
    light_time = random.choice([2, 30, 200])
    hops = [("rover", orbiter, "uhf") for orbiter in NODES[1:3]]
    hops += [(orbiter, station, "x") for orbiter in NODES[1:3] for station in NODES[3:5]]
    for first, second, band in [*hops, ("orbiter1", "dss1", "ka")]:
        delay = 0.01 if band == "uhf" else light_time
        start = random.uniform(0, 1500)
        while start < END - 1500:
            end = start + random.uniform(60, 900)
            end_delay = delay * random.uniform(*((0.3, 2) if band == "uhf" else (0.998, 1.002)))
            cells = f"{start:.3f},{end:.3f},{random.choice([50_000, 1_000_000])},{delay},"
            cells += f"{end_delay:.6f},{band}" if random.random() < 0.7 else f",{band}"
            lines += [f"{first},{second},{cells}", f"{second},{first},{cells}"]
            start = end + random.choice([0, random.uniform(10, 2500), random.uniform(10, 2500)])
    return "\n".join(lines) + "\n"


def _format_value(value):
    if isinstance(value, dict):
        items = (f'"{key}" = {_format_value(item)}' for key, item in value.items())
        return f"{{{', '.join(items)}}}"
    if isinstance(value, list):
        return f"[{', '.join(map(_format_value, value))}]"
    return json.dumps(value)


def _draw_node(random, name):
    node = {"name": name}
    if name.startswith("dss") and random.random() < 0.5:
        node["site"] = "desert"
    if name != "earth" and random.random() < 0.7:
        node["antennas"] = random.choice([1, 1, 2, {"uhf": 1, "*": 1}, {"x": 1, "k*": 1}])
        node["receivers_per_antenna"] = random.choice([1, 1, 2])
    if name.startswith("orbiter") and random.random() < 0.3:
        node["storage"] = "3 MB"
    return node


def _draw_error_model(random):
    links = [
        {"link_type": "ka", "lost": 0.3, "interrupted": 0.3},
        {"link": "rover->*", "late": 0.3, "rate_factor": 0.7, "rate_spread": 0.2},
        {"link": ["dss1<->*"], "rate_factor": "120%"},
    ]
    outages = [
        {"site": "d*", "link_type": ["x", "ka"], "mean_interval": 3000, "duration": 400},
        {"site": "d*", "mean_interval": 6000, "duration": 30, "max_duration": 2000},
        {"link": "dss*<->earth", "mean_interval": 2000, "duration": 200},
    ]
    return {
        "cut_short": random.choice([0, 0.1]),
        "links": random.sample(links, random.randint(0, 3)),
        "outages": random.sample(outages, random.randint(1, 3)),
        "crashes": random.choice([{}, {"orbiter*": {"mean_interval": 9000, "duration": 100}}]),
    }


def _draw_flow(random, index):
    ends = random.choice([("rover", "earth"), ("earth", "rover"), ("orbiter2", "earth")])
    return dict(zip(("source", "destination"), ends, strict=True)) | {
        "name": f"flow{index}",
        "size": random.choice([200, 5000, 300_000]),
        "interval": random.choice([7, 100, 400]),
        "count": random.randint(5, 25),
        "priority": random.choice(["bulk", "normal", "expedited"]),
    }


def make_telecom_scenario(random, directory):
    """Write the files to `directory`, and load them."""
    texts = {"plan.csv": _draw_contacts(random)}
    files = {"planned_contacts": "plan.csv"}
    keys = {
        "seed": random.randrange(1000),
        "end": END,
        "start": random.choice([0, 0, random.randrange(100, 2000)]),
        "acquisition_time": random.choice([0, 10]),
        "files": files,
        "link_types": {"x": {"efficiency": 0.437, "loss": 0.01}, "uhf": {"efficiency": 0.9}},
        "nodes": [_draw_node(random, name) for name in NODES],
        "flows": [_draw_flow(random, index) for index in range(4)],
        "error_model": _draw_error_model(random),
        "settings": {"routing": {"algorithm": random.choice(["cgr", "sabr", "balanced"])}},
    }
    if random.random() < 0.3:
        files["time_reference"] = "dss*"
    if random.random() < 0.2:
        files |= {"actual_contacts": "plan.csv", "actual_coverage": "complete"}
    if random.random() < 0.4:
        texts["backlog.csv"] = "node,destination,size\n" + "orbiter1,earth,200 kB\n" * 5
        files["backlog"] = "backlog.csv"
    if random.random() < 0.4:
        texts["update.csv"] = _draw_contacts(random)
        update = {"at": random.randrange(100, 6000), "planned_contacts": "update.csv"}
        keys["plan_updates"] = [update | random.choice([{}, {"nodes": NODES[1:4]}])]
    if random.random() < 0.3:
        keys["faults"] = [{"kind": "change", "link": "orbiter1->*", "rate": "30 kbit/s"}]
    lines = [f"{key} = {_format_value(value)}\n" for key, value in keys.items()]
    for name, text in (texts | {"scenario.toml": "".join(lines)}).items():
        (directory / name).write_text(text)
    return load_scenario(directory)
