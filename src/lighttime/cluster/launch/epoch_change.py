"""Decides whether a resumed run continues its epoch, and agrees on the next one otherwise."""

import contextlib
import random
import time
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from lighttime.client.endpoints import ENDPOINTS_FILE_NAME
from lighttime.cluster.consensus.directory_voter import find_original_directory, has_begun_epoch
from lighttime.cluster.consensus.proposer import Survey
from lighttime.cluster.errors import RunError
from lighttime.cluster.host import Host, HostStatus
from lighttime.cluster.launch.deployment import (
    Deployment,
    describe_outdated_directory,
    describe_takeover,
)
from lighttime.cluster.launch.epoch_proposal import EpochProposal, OutdatedStoreError
from lighttime.cluster.launch.failover_follower import read_latest_manifest
from lighttime.cluster.launch.hosts_change import (
    add_mirrors,
    has_other_weights,
    needs_mirrors,
    needs_new_epoch,
)
from lighttime.cluster.launch.provisioning import (
    has_damaged_input,
    identify_epoch,
    install_epoch,
    place_on_hosts,
)
from lighttime.cluster.launch.run_daemons import list_used_directories
from lighttime.cluster.launch.voters import Voters
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.manifest import Manifest, read_manifest, update_manifest
from lighttime.cluster.placement.epochs import (
    HostInventory,
    check_host_names,
    find_required_epoch,
)
from lighttime.cluster.placement.layout import (
    Layout,
    list_omitted_hosts,
    restore_launcher_keys,
)
from lighttime.cluster.placement.shares import can_move_nodes
from lighttime.cluster.remote.hosts_file import HostsFile
from lighttime.migrations.unagreed_epochs import derive_required_epoch, is_unagreed
from lighttime.plan.errors import InputError
from lighttime.transport.cluster_key import read_key

_MAX_ATTEMPT_COUNT: Final = 10
_MAX_BACKOFF_S: Final = 0.5


def renew_epoch(
    run_directory: Path, manifest: Manifest, hosts_file: HostsFile | None, *, force: bool = False
) -> Manifest:
    """Begin a new epoch if the run has failed, its hosts change, or one of them lost its disk.

    Raise InputError if a paced run has no majority, unless `force` is set.
    """
    for _ in range(_MAX_ATTEMPT_COUNT):
        with contextlib.closing(_Attempt(run_directory, manifest, hosts_file, force)) as attempt:
            if renewed := attempt.renew_manifest():
                return renewed
            manifest, errors = attempt.manifest, attempt.list_voter_errors()
        time.sleep(random.uniform(0, _MAX_BACKOFF_S))
    reason = "; ".join(errors) or "another `resume` of this run may be proposing one"
    raise RunError(f"the voters chose no epoch in {_MAX_ATTEMPT_COUNT} attempts: {reason}")


def describe_missing_majority(run_directory: Path, manifest: Manifest) -> str:
    """Say why `resume` would refuse the run for lack of voters, or return ""."""
    if not manifest.layout.has_voters():
        return ""
    manifest = read_latest_manifest(manifest)
    voters = Voters.open_for_launcher(run_directory, manifest, manifest.layout.hosts)
    with contextlib.closing(voters):
        survey = voters.survey_voters()
        return "" if survey.has_majority() else voters.describe_missing_majority(survey)


def has_partial_service(layout: Layout, statuses: list[HostStatus]) -> bool:
    """Each host decides by its own record whether its nodes have left a fast-forward."""
    names = set(map(layout.get_host_name, layout.node_hosts))
    return len({status.has_served for status in statuses if status.host_name in names}) > 1


def can_continue_epoch(layout: Layout, statuses: list[HostStatus]) -> bool:
    if is_unagreed(layout) or any(status.failure for status in statuses):
        return False
    current = [status for status in statuses if status.epoch == layout.epoch]
    if len(current) == len(statuses):
        return not has_partial_service(layout, statuses)
    # A host of an unpaced run can lose its disk without the others restarting, if they still run.
    return (
        layout.speed is None
        and all(status.epoch in (layout.epoch, -1) for status in statuses)
        and all(status.is_active for status in current)
    )


def _describe_forced_epoch(layout: Layout, survey: Survey) -> str:
    """Name the hosts that `resume --force` has taken from the unforced `layout`, or return ""."""
    names = [
        target
        for target, vote in survey.votes.items()
        if vote.incarnation and vote.state.record.layout.is_forced  # a directory has none
    ]
    if layout.is_forced or not names:
        return ""
    return (
        f"`resume --force` from another run directory has begun an epoch on {' and '.join(names)}, "
        "which lacks what this directory's epoch has accepted since. To continue this directory, "
        "end each such daemon, move its directory of the run away, and omit it from the hosts file"
    )


def _is_same_key(key_file: str, previous_key_file: str) -> bool:
    if key_file == previous_key_file:
        return True
    try:
        return read_key(Path(key_file)) == read_key(Path(previous_key_file))
    except InputError:  # the previous key is lost
        return False


class _Proposal(EpochProposal):
    """An epoch that a command of `run_directory`, which has `manifest`, begins."""

    def __init__(
        self,
        run_directory: Path,
        manifest: Manifest,
        hosts_file: HostsFile | None,
        deployment: Deployment,
        voters: Voters | None,
        survey: Survey | None,
    ) -> None:
        layout = manifest.layout
        nodes = [*range(len(layout.node_names))]
        start_counts = HostState(run_directory, layout.run_id).read_start_counts(nodes)
        super().__init__(layout, deployment, voters, survey, start_counts)
        self._run_directory, self._manifest, self._hosts_file = run_directory, manifest, hosts_file
        self._has_placed_nodes = False

    def _deactivate_host(self, host: Host) -> None:
        host.kill_nodes(self._layout.epoch)

    def _identify_epoch(self, next_layout: Layout) -> Layout:
        if hosts_file := self._hosts_file:
            directories = self._manifest.host_directories
            next_layout = replace(
                next_layout,
                failover_timeout=hosts_file.failover_timeout,
                lost_hosts=[],
                retired_hosts=list_omitted_hosts(self._layout, hosts_file.hosts, directories),
            )
        used_directories = list_used_directories(self._manifest, next_layout.hosts)
        next_layout = replace(next_layout, base_epoch_id="", used_directories=used_directories)
        return identify_epoch(self._run_directory, next_layout)

    def _plan_layout(
        self, inventories: list[HostInventory], required_epoch: int, *, is_forced: bool
    ) -> Layout:
        """If the weights differ or an added host gets no node, place them as a new run would."""
        layout, hosts_file = self._layout, self._hosts_file
        planned = super()._plan_layout(inventories, required_epoch, is_forced=is_forced)
        if hosts_file is None:
            return planned
        if not planned.mirror_hosts and needs_mirrors(layout, hosts_file):
            planned = add_mirrors(layout, planned)
        if self._has_placed_nodes or not can_move_nodes(planned):
            return planned
        used_names = {host.name for host in layout.hosts if not host.voter_only}
        used_names.update(map(planned.get_host_name, planned.node_hosts))
        is_unused = any(host.name not in used_names for host in hosts_file.list_workers())
        if not (is_unused or has_other_weights(layout, hosts_file)):
            return planned
        home_hosts = place_on_hosts(self._run_directory / "input", hosts_file)
        self._layout, self._has_placed_nodes = replace(layout, home_hosts=home_hosts), True
        return self._plan_layout(inventories, required_epoch, is_forced=is_forced)

    def _find_required_epoch(self, inventories: list[HostInventory]) -> int:
        manifest, layout, survey = self._manifest, self._layout, self._survey
        if is_unagreed(layout):
            return derive_required_epoch(self._run_directory, manifest, inventories)
        has_started = survey.record.has_started if survey else manifest.served_epoch == layout.epoch
        may_lack_start = survey is None or survey.may_lack_start(inventories)
        may_have_started = may_lack_start and self._is_deployed()
        return find_required_epoch(layout, has_started, inventories, may_have_started)

    def _is_deployed(self) -> bool:
        """Return whether the directory that began the epoch has seen all hosts install it."""
        manifest, layout = self._manifest, self._layout
        if not layout.hosts or has_begun_epoch(self._run_directory, manifest, layout):
            return manifest.is_deployed
        directory = find_original_directory(layout)
        original = read_manifest(directory) if directory else None
        return bool(original and original.is_deployed and original.layout.epoch == layout.epoch)


class _Attempt:
    """One reading of the voters and hosts, and at most one proposal."""

    def __init__(
        self, run_directory: Path, manifest: Manifest, hosts_file: HostsFile | None, force: bool
    ) -> None:
        self.manifest = manifest
        self._run_directory = run_directory
        self._force = force
        self._hosts_file = hosts_file
        self._hosts = hosts_file.hosts if hosts_file else manifest.layout.hosts
        self._key_file = str(hosts_file.key_file) if hosts_file else manifest.key_file
        manifest = replace(manifest, key_file=self._key_file)
        requested = replace(manifest, layout=replace(manifest.layout, hosts=self._hosts))
        self._deployment = Deployment.open(run_directory, requested)
        self._voters = None
        if manifest.layout.hosts:
            self._voters = Voters.open_for_launcher(run_directory, manifest, self._hosts)

    def close(self) -> None:
        self._deployment.close()
        if self._voters:
            self._voters.close()

    def list_voter_errors(self) -> list[str]:
        return list(self._voters.errors.values()) if self._voters else []

    def renew_manifest(self) -> Manifest | None:
        """Return None if the record has changed or a vote was lost, so that it is read again."""
        layout = self.manifest.layout
        statuses = self._deployment.map_hosts(lambda _, host: host.get_status())
        survey = self._voters.survey_voters() if self._voters else None
        if survey and not survey.has_reached_hosts(self._hosts):
            return None
        if survey and not survey.record.has_epoch_of(layout):
            self._adopt_epoch(survey)
            return None
        if takeover := describe_takeover(layout, statuses):
            raise InputError(f"{self._run_directory}: {takeover}")
        check_host_names(layout, self._hosts, [status.host_name for status in statuses])
        lacks_majority = layout.has_voters() and survey is not None and not survey.has_majority()
        if self._voters and survey:
            if lacks_majority and self._complete_installation(survey, statuses):
                return None
            if lacks_majority:
                self._require_force(self._voters, survey)
            if survey.has_pending_epoch() and survey.has_majority() and survey.state.accepted:
                self._voters.propose_record(survey, survey.state.accepted.record)
                return None
        if layout.speed is not None and any(status.is_stopping for status in statuses):
            # The directory may be a backup from before the stop, which a replaced host must learn.
            self._update_manifest(is_stopping=True)
        if self._is_epoch_intact(statuses) and not lacks_majority:
            changes = {"is_deployed": True, "failure": ""} if layout.base_epoch_id else {}
            layout = restore_launcher_keys(layout, [*layout.list_copy_holders(), *self._hosts])
            return self._update_manifest(layout=layout, **changes)
        proposal = _Proposal(
            self._run_directory,
            self.manifest,
            self._hosts_file,
            self._deployment,
            self._voters,
            survey,
        )
        has_failed = bool(self.manifest.failure) or any(status.failure for status in statuses)
        try:
            next_layout = proposal.choose_epoch(force=self._force, has_failed=has_failed)
        except OutdatedStoreError as error:
            raise InputError(f"{self._run_directory}: {error}") from None
        if next_layout is None:
            return None
        return self._update_manifest(layout=next_layout, failure="", is_deployed=False)

    def _update_manifest(self, **changes: object) -> Manifest:
        changes["key_file"] = self._key_file
        return update_manifest(self._run_directory, None, self.manifest.layout.run_id, **changes)

    def _adopt_epoch(self, survey: Survey) -> None:
        """Continue from the surveyed record, unless it is another directory's.

        Only an attempt that succeeds writes `run.json`, so that a refusal changes nothing.
        """
        manifest, layout = self.manifest, survey.record.layout
        is_own = has_begun_epoch(self._run_directory, manifest, layout)
        is_unused = manifest.is_rebuilt and not (self._run_directory / ENDPOINTS_FILE_NAME).exists()
        if not (is_own or is_unused or layout.is_failover_of(manifest.layout)):
            problem = _describe_forced_epoch(manifest.layout, survey)
            raise InputError(
                f"{self._run_directory}: {problem or describe_outdated_directory(layout)}"
            )
        omitted_hosts = list_omitted_hosts(manifest.layout, layout.hosts, manifest.host_directories)
        entries = [*omitted_hosts, *self._hosts, *manifest.layout.list_copy_holders()]
        layout = restore_launcher_keys(layout, entries)
        is_deployed = not (is_own or layout.base_epoch_id)
        self.manifest = replace(manifest, layout=layout, is_deployed=is_deployed)

    def _complete_installation(self, survey: Survey, statuses: list[HostStatus]) -> bool:
        """Return True after making voters of the hosts that a dead launcher's epoch had added."""
        manifest = self.manifest
        is_own = has_begun_epoch(self._run_directory, manifest, manifest.layout)
        if manifest.is_deployed or manifest.layout.base_epoch_id or not is_own:
            return False
        names = [host.name for host in manifest.layout.hosts]
        added_names = {
            host.name
            for host, status in zip(self._hosts, statuses, strict=True)
            if host.name in names and status.host_name != host.name
        }
        if not survey.can_add_voters(added_names):
            return False

        def add_voter(index: int, host: Host) -> None:
            if (name := self._hosts[index].name) in added_names:
                install_epoch(self._run_directory, manifest, names.index(name), host)

        self._deployment.map_hosts(add_voter)
        return True

    def _require_force(self, voters: Voters, survey: Survey) -> None:
        if not self._force:
            raise InputError(
                f"{self._run_directory}: {voters.describe_missing_majority(survey)}. Resume with "
                "those voters, or save the hosts' bundles with `lighttime extract`. `resume "
                "--force` continues, but may lose or repeat bundles, and its audit cannot pass"
            )

    def _is_epoch_intact(self, statuses: list[HostStatus]) -> bool:
        manifest, hosts_file = self.manifest, self._hosts_file
        layout = manifest.layout
        identities = {host.get_identity() for host in layout.hosts}
        return (
            {host.get_identity() for host in self._hosts} == identities  # even after a failover
            and not (hosts_file and needs_new_epoch(layout, hosts_file))
            and not (layout.has_voters() and manifest.copied_epoch >= layout.epoch)
            and _is_same_key(self._key_file, manifest.key_file)
            and not manifest.failure
            and can_continue_epoch(manifest.layout, statuses)
            and not any(self._deployment.map_hosts(lambda _, host: has_damaged_input(host)))
        )
