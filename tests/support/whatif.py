"""A rover whose last six images need two passes to Earth, and options for losing one."""

import lighttime
from lighttime.replay.runner import InlineExecutor

DAY_ONE = "2030-01-01T"


def make_pass(station, start, end):
    values = {"start": f"{DAY_ONE}{start}:00Z", "end": f"{DAY_ONE}{end}:00Z", "delay": "60 s"}
    return [
        {"source": source, "destination": destination, "rate": "20 kbit/s", "loss": 0.01, **values}
        for source, destination in (("rover", station), (station, "rover"))
    ]


def build_rover_scenario(**keys):
    """A pass carries 4.5 MB. Each image has 1 MB, and is due at 05:00."""
    times = ["00:10", "00:20", "01:40", "01:41", "01:42", "01:43", "01:44", "01:45"]
    images = [
        {"time": f"{DAY_ONE}{time}:00Z", "name": f"image-{index}", "flow": "images", "size": "1 MB"}
        | {"source": "rover", "destination": "earth", "deadline": f"{DAY_ONE}05:00:00Z"}
        for index, time in enumerate(times)
    ]
    passes = [make_pass("dss14", f"0{hour}:00", f"0{hour}:30") for hour in (1, 2, 3, 6)]
    ground = {"start": f"{DAY_ONE}00:00:00Z", "end": f"{DAY_ONE}08:00:00Z", "rate": "1 Gbit/s"}
    passes += [
        [{"source": first, "destination": second, "delay": "10 ms", "loss": 0.0, **ground}]
        for station in ("dss14", "dss43")
        for first, second in ((station, "earth"), ("earth", station))
    ]
    contacts = [row for rows in passes for row in rows]
    return lighttime.build_scenario(contacts, submissions=images, **keys)


CANCEL = [{"link": "rover<->dss*", "start": "3 h", "end": "4 h"}]
OPTIONS = [
    {"name": "failed", "cancel": CANCEL},
    {"name": "borrow", "cancel": CANCEL, "add_contacts": make_pass("dss43", "03:00", "03:30")},
    {"name": "drop", "cancel": CANCEL, "products": [{"name": "image-7", "drop": True}]},
    {"name": "urgent", "cancel": CANCEL, "products": [{"name": "*-7", "priority": "expedited"}]},
    {"name": "as-planned"},
]


def compare_inline(scenario, options, directory, **parameters):
    defaults = {"at": "90 min", "seed_count": 5, "executor": InlineExecutor(), "job_count": 2}
    parameters = lighttime.WhatIfOptions(**defaults | parameters)
    return lighttime.compare_options(scenario, options, directory, parameters)
