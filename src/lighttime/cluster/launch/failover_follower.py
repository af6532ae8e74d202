"""Brings a run directory to the epoch that failovers have reached since its `run.json`."""

import contextlib
from pathlib import Path

from msgspec.structs import replace

from lighttime.cluster.consensus.directory_voter import get_implied_record, has_begun_epoch
from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.errors import retry_on_full_disk
from lighttime.cluster.host import HostStatus
from lighttime.cluster.launch.failover import SiteState
from lighttime.cluster.launch.provisioning import write_endpoints
from lighttime.cluster.launch.voters import Voters
from lighttime.cluster.manifest import Manifest, read_manifest, update_manifest
from lighttime.cluster.placement.layout import (
    HostEntry,
    Layout,
    restore_launcher_keys,
    strip_launcher_keys,
)
from lighttime.migrations.unagreed_epochs import is_unagreed
from lighttime.transport.cluster_key import read_key


def list_failed_over_hosts(layout: Layout, statuses: list[HostStatus]) -> list[HostEntry]:
    """Return the hosts of `layout` that know of a later epoch that a failover has begun."""
    base_epoch_id = layout.base_epoch_id or layout.epoch_id
    return [
        host
        for host, status in zip(layout.hosts, statuses, strict=False)
        if status.known_epoch > layout.epoch and "" != status.base_epoch_id == base_epoch_id
    ]


def adopt_layout(manifest: Manifest, layout: Layout) -> Manifest:
    if manifest.closed_nodes or not layout.is_failover_of(manifest.layout):
        return manifest
    layout = restore_launcher_keys(layout, manifest.layout.list_copy_holders())
    return replace(manifest, layout=layout, is_deployed=False, failure="")


def read_latest_manifest(manifest: Manifest, hosts: list[HostEntry] | None = None) -> Manifest:
    """Return `manifest` after the failovers that `hosts`, by default all, know of."""
    hosts = manifest.layout.list_members() if hosts is None else hosts
    if manifest.closed_nodes or not hosts:
        return manifest
    key = read_key(Path(manifest.key_file))
    voters = Voters.open_for_failover(get_implied_record(manifest), hosts, key)
    with contextlib.closing(voters):
        return adopt_layout(manifest, voters.survey_voters().record.layout)


def record_failover(directory: Path, manifest: Manifest, latest: Manifest) -> Manifest:
    """Write the epoch of `latest` to `run.json`, if that still has the one of `manifest`."""
    if latest.layout.epoch == manifest.layout.epoch:
        return manifest
    changes = {"layout": latest.layout, "is_deployed": False, "failure": ""}
    manifest = update_manifest(directory, manifest.layout.epoch, manifest.layout.run_id, **changes)
    retry_on_full_disk(directory, lambda: write_endpoints(directory, manifest))
    return manifest


class DirectorySite:
    """Implements `failover.FailoverSite` for a launcher of the pinned `directory`."""

    def __init__(self, directory: Path) -> None:
        self.run_directory: Path | None = directory
        self.input_directory = directory / "input"
        self._directory = directory

    def read_state(self) -> SiteState | None:
        manifest = read_manifest(self._directory)
        layout = manifest.layout
        is_deployed = manifest.is_deployed or bool(layout.base_epoch_id)
        if manifest.closed_nodes or manifest.failure or not is_deployed or is_unagreed(layout):
            return None
        is_voter = has_begun_epoch(self._directory, manifest, layout)
        name = layout.directory.get_voter_name() if is_voter else ""
        return (
            SiteState(strip_launcher_keys(layout), name, manifest.origin)
            if layout.epoch_id
            else None
        )

    def learn_record(self, record: EpochRecord) -> None:
        manifest = read_manifest(self._directory)
        record_failover(self._directory, manifest, adopt_layout(manifest, record.layout))
