"""Checks of a paced run that takes commands."""

from lighttime.plan.constants import SECOND
from tests.support.cluster import wait_for_status


def wait_for_pause(run_directory, command):
    """Return the status once all nodes are at the time of `command`, which none may pass."""

    def has_reached_pause(status):
        assert max(node.plan_time_s for node in status.nodes) <= command.time / SECOND
        return status.plan_time_s == command.time / SECOND

    return wait_for_status(run_directory, "paused", has_reached_pause)
