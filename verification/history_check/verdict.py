"""Checks that the audit fails only for the payload damage that the check has injected."""

from pathlib import Path

from lighttime.ledger import schema
from lighttime.ledger.reader import open_ledger


def count_flow_repairs(run_directory: Path) -> int:
    """Return how often a node has regenerated a flow's payloads because their bytes were wrong."""
    regenerations = open_ledger(run_directory / "ledger").read_records(schema.REGENERATE)
    return (regenerations["cause"] == schema.LOST_DAMAGED).sum()


def is_explained_by_damage(
    violations: list[dict], flow_repair_count: int, *, allows_corruption: bool
) -> bool:
    """Return whether injected damage explains the `violations` of a failed audit.

    Each repair of a flow's payloads is one. A client's payload may add one only if it has no
    mirror, which is `allows_corruption`.
    """
    if [violation["check"] for violation in violations] != ["delivery.corrupt"]:
        return False
    return allows_corruption or violations[0]["count"] == flow_repair_count
