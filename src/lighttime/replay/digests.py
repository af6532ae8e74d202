"""Digests that decide whether a stored result can be reused."""

import functools
from dataclasses import replace
from pathlib import Path

from lighttime.plan.digest import compute_digest as compute_digest
from lighttime.plan.plugins import LOSS_MODELS, ROUTERS, TIMER_POLICIES, PluginGroup
from lighttime.plan.settings import Settings
from lighttime.scenario.model import Scenario


@functools.cache
def compute_source_digest() -> str:
    """Identify the package's code: a result is valid only for the code that produced it."""
    sources = sorted(Path(__file__).parents[1].rglob("*.py"))
    return compute_digest([source.read_bytes() for source in sources])


@functools.cache
def _digest_plugin(group: PluginGroup, name: str) -> str:
    return compute_digest(group.read_sources(name))


def compute_plugin_digest(settings: Settings) -> str:
    """Identify the code of the plugins that `settings` names."""
    names = {
        ROUTERS: settings.routing.algorithm,
        TIMER_POLICIES: settings.timers.policy,
        LOSS_MODELS: settings.loss_model,
    }
    return compute_digest([_digest_plugin(group, name) for group, name in names.items()])


def remove_locations(scenario: Scenario) -> Scenario:
    """Return `scenario` without the paths and line numbers that only its messages have."""
    return replace(scenario, warnings=[], flow_locations={}, backlog_lines={}, source_path="")


def compute_context_digest(value: object) -> str:
    return compute_digest((value, compute_source_digest()))
