"""The `--pcap` options of a run."""

from collections.abc import Sequence
from dataclasses import replace

from lighttime.plan.constants import NEVER
from lighttime.plan.errors import InputError
from lighttime.plan.model import Plan
from lighttime.plan.units import describe_duration, parse_duration
from lighttime.scenario.nodes import NodeResolver
from lighttime.scenario.run_config import Capture, RunConfig


def _find_links(plan: Plan, selector: str) -> list[int]:
    if selector == "all":
        return list(range(len(plan.link_source)))
    names = selector.replace("->", ",").split(",")
    if len(names) > 2:
        raise InputError(f"--pcap {selector!r}: expected all, NODE, NODE,NODE or NODE->NODE")
    nodes = [NodeResolver(plan.nodes).find_node(name) for name in names]
    outbound = plan.link_source == nodes[0]
    inbound = plan.link_destination == nodes[0]
    if len(nodes) == 2:
        outbound &= plan.link_destination == nodes[1]
        inbound &= plan.link_source == nodes[1]
    links: list[int] = (outbound if "->" in selector else outbound | inbound).nonzero()[0].tolist()
    if not links:
        raise InputError(f"--pcap {selector!r}: the plan has no such link")
    return links


def select_capture(
    run_config: RunConfig,
    selectors: Sequence[str],
    start: str | None = None,
    end: str | None = None,
) -> RunConfig:
    """Return `replay` with a capture of the links of `selectors` between two plan times."""
    if not selectors:
        if start is not None or end is not None:
            raise InputError("--pcap-start and --pcap-end require --pcap")
        return run_config
    start_time = 0 if start is None else parse_duration(start)
    end_time = NEVER if end is None else parse_duration(end)
    if start_time >= min(end_time, run_config.plan.end):
        raise InputError(
            f"--pcap-start {describe_duration(start_time)} must precede both --pcap-end and the "
            f"plan's end at {describe_duration(run_config.plan.end)}"
        )
    links = {link for selector in selectors for link in _find_links(run_config.plan, selector)}
    return replace(run_config, capture=Capture(sorted(links), start_time, end_time))
