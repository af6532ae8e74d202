"""Releases up to 0.4.0 began an epoch and started its clock without a majority.

Their assignments imply an epoch record that does not say whether the clock has started. `resume`
derives that once from the hosts' disks, and begins an agreed epoch.
"""

from pathlib import Path
from typing import TYPE_CHECKING

from lighttime.migrations.run_records import UNAGREED_EPOCH_FORMAT

if TYPE_CHECKING:
    from lighttime.cluster.manifest import Manifest
    from lighttime.cluster.placement.epochs import HostInventory
    from lighttime.cluster.placement.layout import Layout


def is_unagreed(layout: "Layout") -> bool:
    """Return whether a release up to 0.4.0 began this epoch of a paced run. No node runs in it."""
    return layout.speed is not None and layout.epoch_format <= UNAGREED_EPOCH_FORMAT


def derive_required_epoch(
    run_directory: Path, manifest: "Manifest", inventories: list["HostInventory"]
) -> int:
    """Return the last epoch that may have served. The hosts are deactivated, or it has served."""
    layout = manifest.layout
    is_recorded = manifest.served_epoch == layout.epoch or any(
        item.served_epoch >= layout.epoch for item in inventories
    )
    if is_recorded:
        return layout.epoch
    names = set(map(layout.get_host_name, layout.list_replica_hosts()))
    current_names = names & {item.name for item in inventories if item.epoch == layout.epoch}
    if layout.epoch_format == UNAGREED_EPOCH_FORMAT:  # each replica's host recorded the start
        return layout.epoch if manifest.is_deployed and not current_names else layout.required_epoch
    # Releases up to 0.3.0 started the clock without a record, once every node had a store.
    nodes = {node for item in inventories for node in (*item.stores, *item.mirrors)}
    may_be_complete = current_names != names or len(nodes) == len(layout.node_names)
    is_deployed = (run_directory / "endpoints.json").exists()
    if not (manifest.has_started or layout.has_stores or (is_deployed and may_be_complete)):
        return layout.required_epoch
    # Its launcher may have died before all hosts had their assignments.
    host_names = {host.name for host in layout.hosts}
    return min([layout.epoch, *(item.epoch for item in inventories if item.name in host_names)])
