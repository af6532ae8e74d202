"""Plans the next epoch from the hosts' disks, and has the voters choose it.

`resume` and failovers both change an epoch through this module.
"""

import abc
import math
import time
from collections.abc import Mapping
from typing import Final

from msgspec.structs import replace

from lighttime.cluster.consensus.proposer import Survey, announce_record
from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.errors import RunError
from lighttime.cluster.host import Host
from lighttime.cluster.launch.deployment import Deployment
from lighttime.cluster.launch.voters import Voters
from lighttime.cluster.placement.commit_extents import describe_outdated_store
from lighttime.cluster.placement.epochs import (
    HostInventory,
    find_required_epoch,
    lacks_current_replica,
    merge_start_counts,
)
from lighttime.cluster.placement.layout import Layout, strip_launcher_keys
from lighttime.cluster.placement.mirrors import can_lose_read_quorum, needs_deactivation
from lighttime.cluster.placement.shares import plan_shared_epoch
from lighttime.plan.errors import InputError

_COMMIT_TIMEOUT_S: Final = 5.0
_COMMIT_POLL_INTERVAL_S: Final = 0.5


class OutdatedStoreError(InputError):
    """The hosts of the next epoch may lack commits that an earlier one has acknowledged."""


class EpochProposal(abc.ABC):
    """One proposal of the epoch after `layout`, on the hosts of `deployment`.

    `voters` and `survey` are None for a run without hosts. `start_counts` are the last known ones,
    by node, which stand for those of a lost disk.
    """

    _max_copy_size: float = math.inf  # see `plan_shared_epoch`

    def __init__(
        self,
        layout: Layout,
        deployment: Deployment,
        voters: Voters | None,
        survey: Survey | None,
        start_counts: Mapping[int, int],
    ) -> None:
        self._start_counts = start_counts
        self._layout, self._deployment = layout, deployment
        self._voters, self._survey = voters, survey
        self._hosts = deployment.layout.hosts
        self._has_failed = False

    @abc.abstractmethod
    def _deactivate_host(self, host: Host) -> None:
        """Kill the processes of the current epoch."""

    @abc.abstractmethod
    def _identify_epoch(self, next_layout: Layout) -> Layout:
        """Give `next_layout` its ID, and say who begins it."""

    def _find_required_epoch(self, inventories: list[HostInventory]) -> int:
        """The record suffices if no voter counts only because a run directory vouches for it."""
        assert self._survey is not None
        return find_required_epoch(self._layout, self._survey.record.has_started, inventories)

    def _plan_layout(
        self, inventories: list[HostInventory], required_epoch: int, *, is_forced: bool
    ) -> Layout:
        return plan_shared_epoch(
            self._layout,
            self._hosts,
            inventories,
            required_epoch,
            is_forced=is_forced,
            has_failed=self._has_failed,
            max_copy_size=self._max_copy_size,
        )

    def choose_epoch(self, *, force: bool = False, has_failed: bool = False) -> Layout | None:
        """Return the next epoch, or None if it is unknown whether the voters have chosen it.

        Without a majority it is only announced, so the caller must have checked that it may be.
        Raise InputError if the hosts lack a current replica, unless `force` is set.
        """
        voters, survey, self._has_failed = self._voters, self._survey, has_failed
        needs_force = has_failed or (survey is not None and not survey.has_majority())
        next_layout = self._plan_next_epoch(force and self._layout.speed is not None, needs_force)
        if voters and survey:
            record = EpochRecord(strip_launcher_keys(next_layout))
            if not survey.has_majority():
                voters.run_procedure(announce_record(survey.votes, record))
            elif voters.propose_record(survey, record) != record:
                return None
        return next_layout

    def _describe_outdated_store(self, required_epoch: int) -> str:
        """A node asks only the listed hosts, and only about its own store."""
        layout, voters, survey = self._layout, self._voters, self._survey
        if voters is None or survey is None or layout.is_forced or layout.speed is None:
            return ""
        listed_names = {host.name for host in self._hosts}
        votes = survey.votes
        # One daemon can be reached under two names.
        listed_daemons = {votes[name].incarnation for name in listed_names & votes.keys()}
        names = {name for name, vote in votes.items() if vote.incarnation not in listed_daemons}
        witnesses = voters.read_commit_extents(dict.fromkeys(names | listed_names), required_epoch)
        former_hosts = voters.read_former_hosts(required_epoch)
        deadline = time.monotonic() + _COMMIT_TIMEOUT_S
        while True:  # a running node sends a frame to its mirror before it writes its own log
            sources = voters.read_commit_extents(dict.fromkeys(listed_names), required_epoch)
            if silent_names := listed_names - (witnesses.keys() & sources.keys()):
                name = min(silent_names)
                raise RunError(f"host {name} did not list its commits: {voters.errors[name]}")
            problem = describe_outdated_store(layout, witnesses, sources, former_hosts)
            if not problem or time.monotonic() > deadline:
                return problem
            time.sleep(_COMMIT_POLL_INTERVAL_S)

    def _plan_next_epoch(self, force: bool, needs_force: bool) -> Layout:
        layout, deployment = self._layout, self._deployment

        def plan_layout(inventories: list[HostInventory]) -> Layout:
            epoch = self._find_required_epoch(inventories)
            is_forced = force and (needs_force or lacks_current_replica(layout, inventories, epoch))
            planned = self._plan_layout(inventories, epoch, is_forced=is_forced)
            start_counts = merge_start_counts(layout, inventories, self._start_counts)
            return replace(planned, start_counts=start_counts)

        def deactivate_host(index: int, host: Host) -> None:
            if inventories[index].name:
                self._deactivate_host(host)

        def check_stores(planned: Layout) -> Layout:
            nonlocal needs_force
            if not (problem := self._describe_outdated_store(planned.required_epoch)):
                return planned
            if not force:
                raise OutdatedStoreError(problem)
            needs_force = True
            return plan_layout(inventories)

        inventories = deployment.map_hosts(lambda _, host: host.get_inventory())
        next_layout = check_stores(plan_layout(inventories))  # a refusal leaves the nodes running
        if self._voters and self._survey:
            self._voters.check_moved_hosts(self._survey)
        if needs_deactivation(layout, next_layout):
            deployment.map_hosts(deactivate_host)
            inventories = deployment.map_hosts(lambda _, host: host.get_inventory())
            checked_epoch, next_layout = next_layout.required_epoch, plan_layout(inventories)
            has_started = next_layout.required_epoch != checked_epoch
            if has_started or can_lose_read_quorum(layout, next_layout):
                next_layout = check_stores(next_layout)
        if self._survey and self._survey.has_forced_record():
            next_layout = replace(next_layout, is_forced=True)
        if self._survey:
            next_layout = replace(next_layout, commands=self._survey.record.list_commands())
        return self._identify_epoch(next_layout)
