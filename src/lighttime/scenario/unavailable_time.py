"""The link time that no request or remedy may use: the past, and what a change has cancelled."""

import numpy as np

from lighttime.plan.constants import NEVER
from lighttime.plan.model import Plan
from lighttime.scenario.link_patterns import LinkMatcher
from lighttime.scenario.model import LinkFault, Scenario


def get_present(scenario: Scenario) -> int:
    """Return the plan time before which nothing of `scenario` can change."""
    return scenario.branch.time if scenario.branch else 0


def list_cancellations(scenario: Scenario, plan: Plan) -> list[LinkFault]:
    """Return the periods that `scenario` cancels, on the links of `plan`, which it may lack."""
    matcher = LinkMatcher(plan)
    return [
        LinkFault(
            np.flatnonzero(matcher.match_links(table.link, table.link_type)).tolist(),
            branch.time if table.start is None else table.start,
            table.end or NEVER,
            outage=True,
        )
        for branch in scenario.list_branches()
        for table in branch.change.cancellations
    ]
