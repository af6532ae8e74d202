"""The commented `scenario.toml` that `lighttime init` writes for a plan file."""

import os
from pathlib import Path
from typing import Final

import jinja2
import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.plan.model import Plan
from lighttime.plan.settings import Settings
from lighttime.plan.toml_file import format_toml_value
from lighttime.plan.units import format_duration, format_rate
from lighttime.scenario.contact_list import build_plan
from lighttime.scenario.conversion import load_plan_file
from lighttime.scenario.formats.options import PlanOptions
from lighttime.scenario.formats.times import MAX_PLAN_TIME, find_last_end, format_timestamp
from lighttime.scenario.nodes import format_ipn_uri
from lighttime.solvers.arrivals import ArrivalFinder

_SAMPLE_FLOW_COUNT: Final = 10


def _choose_sample_flow(plan: Plan) -> tuple[int, int]:
    """Return the first transmitting node, and the node that it reaches last."""
    source = int(plan.link_source[0])
    arrivals = ArrivalFinder(plan, Settings()).list_arrivals(source, _SAMPLE_FLOW_COUNT * SECOND)
    destination = int(np.where(arrivals < plan.end, arrivals, 0).argmax())
    return source, int(plan.link_destination[0]) if destination == source else destination


def format_initial_scenario(
    plan_path: Path, directory: Path, options: PlanOptions
) -> tuple[str, list[str]]:
    """Return a scenario for `plan_path` that is to be saved in `directory`, and any warnings."""
    contacts, nodes = load_plan_file(plan_path, options)
    # Leave time for the last transmission to arrive and be processed.
    end = (find_last_end(contacts) + int(contacts.delay.max())) // SECOND * SECOND + 10 * SECOND
    end = min(end, MAX_PLAN_TIME)
    plan = build_plan(nodes, contacts, [], end)
    source, destination = _choose_sample_flow(plan)
    environment = jinja2.Environment(
        loader=jinja2.FileSystemLoader(Path(__file__).parent),
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        keep_trailing_newline=True,
    )
    environment.filters["toml"] = format_toml_value
    environment.filters["ipn_uri"] = format_ipn_uri
    text = environment.get_template("scenario.toml.j2").render(
        name=plan_path.stem,
        epoch=contacts.epoch and format_timestamp(contacts.epoch),
        end=format_duration(end),
        plan_path=os.path.relpath(plan_path.resolve(), directory.resolve()),
        options={
            "format": options.format,
            "rate": options.rate and format_rate(options.rate),
            "delay": options.delay is not None and format_duration(options.delay),
            "time_reference": options.time_reference,
            "two_way": options.two_way,
            "reverse_rate": options.reverse_rate is not None and format_rate(options.reverse_rate),
            **{f"columns.{format_toml_value(key)}": title for key, title in options.columns},
        },
        nodes=nodes,
        source=nodes[source].name,
        destination=nodes[destination].name,
        count=_SAMPLE_FLOW_COUNT,
        first_hop=nodes[plan.link_destination[0]].name,
        first_contact=format_duration(int(plan.contacts.start[0])),
    )
    return text, contacts.warnings
