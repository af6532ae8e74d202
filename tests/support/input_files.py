"""Loads plans and scenarios from the text of their files."""

from lighttime.plan.constants import SECOND
from lighttime.scenario.conversion import load_plan_file
from lighttime.scenario.formats.options import PlanOptions
from lighttime.scenario.loader import load_scenario

PLAN_TITLES = "from,to,start,end,rate_bps,delay"


def load_plan_text(directory, text, name="plan.csv", **options):
    (directory / name).write_text(text)
    return load_plan_file(directory / name, PlanOptions(**options))[0]


def load_scenario_text(directory, text="", plan=f"{PLAN_TITLES}\na,b,0,600,8000,1", **files):
    """Load the `scenario.toml` with `text`. Each of `files` is the CSV text of a `[files]` key."""
    keys = ""
    for key, content in (files | {"planned_contacts": plan}).items():
        (directory / f"{key}.csv").write_text(content)
        keys += f'files.{key} = "{key}.csv"\n'
    (directory / "scenario.toml").write_text(keys + text)
    return load_scenario(directory)


def list_intervals(contacts):
    """Return the start and end of each row of a contact list or table, in seconds."""
    return list(zip(contacts.start / SECOND, contacts.end / SECOND, strict=True))
