"""Fills Numba's cache with the kernels that `init`, `check` and `run` call.

`setup.py` runs this module on the files of a wheel, so that the first command compiles nothing.
"""

from lighttime.emulator import heap_template
from lighttime.emulator.node_process import warm_up
from lighttime.emulator.shards import round_kernels
from lighttime.emulator.smoke_test import find_undelivered_flows
from lighttime.plan.constants import HOUR, SECOND
from lighttime.plan.model import Endpoint, Flow, Node
from lighttime.plan.settings import Settings
from lighttime.scenario.contact_list import Contact, build_contact_list, build_plan
from lighttime.solvers.arrivals import ArrivalFinder
from lighttime.solvers.path_bound import compute_path_bound


def compile_kernels() -> None:
    """Check and replay a plan with one overloaded link, which also calls the path solver."""
    nodes = [Node("a", 1), Node("b", 2)]
    contacts = [
        Contact(first, second, 0, HOUR, 8, SECOND) for first, second in (("a", "b"), ("b", "a"))
    ]
    source, destination = Endpoint(0, 1), Endpoint(1, 1)
    flow = Flow("flow", source, destination, source, 0, 4 * SECOND, SECOND, 1000, HOUR)
    plan, settings = build_plan(nodes, build_contact_list(contacts), [flow], HOUR), Settings()
    warm_up()
    round_kernels.warm_up()
    heap_template.warm_up()
    ArrivalFinder(plan, settings).list_arrivals(0, 0)
    compute_path_bound(plan, settings)
    find_undelivered_flows(plan, settings)


if __name__ == "__main__":
    compile_kernels()
