"""The steps of `epoch_change.renew_epoch`, with which `resume` agrees on its epoch."""

from collections.abc import Generator

from msgspec.structs import replace

from lighttime.cluster.consensus import proposer
from lighttime.cluster.consensus.proposer import Survey
from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.launch import deployment, epoch_change
from lighttime.cluster.placement import commit_extents, epochs, mirrors, shares
from lighttime.cluster.placement.layout import HostEntry, Layout, list_omitted_hosts
from lighttime.plan.errors import InputError
from verification.replica_model.cluster import Cluster, Machine, Process, Voter
from verification.replica_model.launchers import Launcher
from verification.replica_model.oracle import Oracle, ViolationError
from verification.replica_model.voting import Electorate

MAX_ATTEMPT_COUNT = 10
COMMIT_TIMEOUT = 60  # steps


class EpochProposal:
    """The steps of `epoch_proposal.EpochProposal`."""

    def __init__(
        self,
        cluster: Cluster,
        oracle: Oracle,
        source: Voter,
        layout: Layout,
        hosts: list[HostEntry],
    ) -> None:
        self._cluster, self._oracle, self._source = cluster, oracle, source
        self._layout, self._hosts = layout, hosts
        self._is_forced = False

    def _reach_hosts(self) -> list[Machine]:
        return self._cluster.reach_machines(self._source, self._hosts)

    def _deactivate_host(self, machine: Machine) -> None:
        raise NotImplementedError

    def _identify_epoch(self, next_layout: Layout) -> Layout:
        raise NotImplementedError

    def _is_known_deployed(self) -> bool:
        return False

    def _list_former_machines(self) -> list[Machine]:
        return []

    def _choose_epoch(
        self, voters: Electorate, survey: Survey, has_failed: bool
    ) -> Generator[None, None, Layout | None]:
        record = EpochRecord((yield from self._plan_next_epoch(voters, survey, has_failed)))
        if not survey.has_majority():
            self._oracle.record_choice(survey.record, record)
            yield from voters.run_procedure(proposer.announce_record(survey.votes, record))
        elif (yield from voters.propose_record(survey, record)) != record:
            return None
        return record.layout

    def _has_outdated_store(
        self, voters: Electorate, survey: Survey, required_epoch: int
    ) -> Generator[None, None, bool]:
        if self._layout.is_forced:
            return False
        listed = self._reach_hosts()
        others = [
            voter
            for voter in voters.list_answering_voters(survey).difference(listed)
            if isinstance(voter, Machine) and self._cluster.can_reach(self._source, voter)
        ]
        omitted = {machine.label: machine.disk.copy_files() for machine in others}

        def read_sources() -> dict[str, commit_extents.CommitExtents]:
            return {
                host.name: machine.get_commit_extents(required_epoch)
                for host, machine in zip(self._hosts, listed, strict=True)
            }

        witnesses = read_sources() | {
            f"omitted {machine.label}": machine.get_commit_extents(required_epoch)
            for machine in others
        }
        former_hosts = {
            f"former {machine.label}": machine.get_commit_extents(required_epoch)
            for machine in self._list_former_machines()
            if machine not in voters.voters.values()
        }
        for _ in range(COMMIT_TIMEOUT):
            arguments = witnesses, read_sources(), former_hosts
            if not (problem := commit_extents.describe_outdated_store(self._layout, *arguments)):
                if survey.has_majority() and not self._is_forced:
                    self._oracle.check_omission(omitted, listed)
                return False
            yield
        self._cluster.log_event(problem)
        return True

    def _plan_next_epoch(
        self, voters: Electorate, survey: Survey, has_failed: bool
    ) -> Generator[None, None, Layout]:
        layout, needs_force = self._layout, has_failed or not survey.has_majority()
        is_deployed = self._is_known_deployed()

        def plan_layout() -> Layout:
            inventories = [machine.get_inventory() for machine in self._reach_hosts()]
            may_have_started = is_deployed and survey.may_lack_start(inventories)
            epoch = epochs.find_required_epoch(
                layout, survey.record.has_started, inventories, may_have_started
            )
            is_forced = self._is_forced and (
                needs_force or epochs.lacks_current_replica(layout, inventories, epoch)
            )
            return shares.plan_shared_epoch(
                layout, self._hosts, inventories, epoch, is_forced=is_forced, has_failed=has_failed
            )

        def check_stores(planned: Layout) -> Generator[None, None, Layout]:
            nonlocal needs_force
            if not (yield from self._has_outdated_store(voters, survey, planned.required_epoch)):
                return planned
            if not self._is_forced:
                raise InputError("another host knows of later commits")
            needs_force = True
            return plan_layout()

        yield
        next_layout = yield from check_stores(plan_layout())
        voters.check_moved_hosts(survey)
        if mirrors.needs_deactivation(layout, next_layout):
            for host in self._hosts:
                yield
                self._deactivate_host(self._cluster.reach_machines(self._source, [host])[0])
            checked_epoch, next_layout = next_layout.required_epoch, plan_layout()
            has_started = next_layout.required_epoch != checked_epoch
            if has_started or mirrors.can_lose_read_quorum(layout, next_layout):
                next_layout = yield from check_stores(next_layout)
        is_forced = next_layout.is_forced or survey.has_forced_record()
        return self._identify_epoch(replace(next_layout, is_forced=is_forced))


class EpochChange(EpochProposal):
    def __init__(self, launcher: Launcher, hosts: list[HostEntry], is_forced: bool) -> None:
        self._directory = directory = launcher.directory
        super().__init__(launcher.cluster, launcher.oracle, directory, directory.disk.layout, hosts)
        self._launcher, self._is_forced = launcher, is_forced
        # Like `_layout`, of the manifest in memory; `run.json` follows only a successful attempt.
        self._is_deployed = directory.is_deployed
        self._has_changed_disk = False
        self._action_count = self._cluster.action_count

    def resume_run(self) -> Process:
        directory = self._directory
        if self._layout is None:
            layouts = [
                machine.disk.layout for machine in self._reach_hosts() if machine.disk.layout
            ]
            if not layouts:
                raise InputError("the hosts have no run")
            self._layout, self._is_deployed = max(layouts, key=lambda item: item.epoch), True
            self._launcher.write_manifest(self._layout, is_deployed=True)
            directory.is_rebuilt = True
        for _ in range(MAX_ATTEMPT_COUNT):
            if (yield from self._renew_manifest()):
                yield from self._launcher.deploy_run()
                return
        raise InputError("the voters did not agree")

    def _deactivate_host(self, machine: Machine) -> None:
        machine.kill_nodes(self._layout.epoch)

    def _identify_epoch(self, next_layout: Layout) -> Layout:
        epoch_id, identity = str(next(self._cluster.numbers)), self._directory.identity
        retired_hosts = list_omitted_hosts(self._layout, self._hosts)
        changes = {"base_epoch_id": "", "lost_hosts": [], "retired_hosts": retired_hosts}
        return replace(next_layout, epoch_id=epoch_id, directory=identity, **changes)

    def _is_known_deployed(self) -> bool:
        if self._is_owner(layout := self._layout):
            return self._is_deployed
        original = self._cluster.find_original_directory(self._directory, layout)
        return bool(original and original.is_deployed and original.disk.layout == layout)

    def _list_former_machines(self) -> list[Machine]:
        """The steps of `Voters.read_former_hosts`."""
        hosts = self._layout.list_copy_holders()
        return list(filter(None, (self._cluster.find_machine(self._source, h) for h in hosts)))

    def _is_owner(self, layout: Layout) -> bool:
        return layout.directory == self._directory.identity

    def _renew_manifest(self) -> Generator[None, None, bool]:
        directory, layout = self._directory, self._layout
        statuses = [machine.get_status() for machine in self._reach_hosts()]
        voters = self._launcher.open_voters(layout, self._hosts)
        survey = yield from voters.survey_voters()
        if not survey.has_reached_hosts(self._hosts):
            return False
        if not survey.record.has_epoch_of(layout):
            is_own = self._is_owner(survey.record.layout)
            is_unused = directory.is_rebuilt and not directory.has_endpoints
            if not (is_own or is_unused or survey.record.layout.is_failover_of(layout)):
                raise InputError("the run directory is out of date")
            self._layout = survey.record.layout
            self._is_deployed = not (is_own or self._layout.base_epoch_id)
            return False
        if deployment.describe_takeover(layout, statuses):
            raise InputError("the run directory is out of date")
        epochs.check_host_names(layout, self._hosts, [status.host_name for status in statuses])
        if survey.has_majority():
            self._oracle.record_resume(directory, layout, voters.list_answering_voters(survey))
        elif (yield from self._complete_installation(survey, [s.host_name for s in statuses])):
            return False
        elif not self._is_forced:
            cluster = self._cluster
            is_undisturbed = not cluster.is_lossy and cluster.action_count == self._action_count
            if is_undisturbed and (self._has_changed_disk or voters.has_changed_disk):
                raise ViolationError("refusal: `resume` has changed a disk without a majority")
            raise InputError("no majority")
        if survey.has_majority() and survey.has_pending_epoch():
            yield from voters.propose_record(survey, survey.state.accepted.record)
            return False
        has_failed = bool(directory.disk.failure) or any(status.failure for status in statuses)
        if (
            {host.get_identity() for host in self._hosts}
            == {host.get_identity() for host in layout.hosts}
            and not has_failed
            and epoch_change.can_continue_epoch(layout, statuses)
            and survey.has_majority()
        ):
            is_deployed = directory.is_deployed or bool(layout.base_epoch_id)
            self._launcher.write_manifest(layout, is_deployed=is_deployed)
            return True
        if not (next_layout := (yield from self._choose_epoch(voters, survey, has_failed))):
            return False
        yield
        directory.disk.failure = ""
        self._launcher.write_manifest(next_layout, is_deployed=False)
        return True

    def _complete_installation(
        self, survey: Survey, disk_names: list[str]
    ) -> Generator[None, None, bool]:
        layout = self._layout
        if self._is_deployed or layout.base_epoch_id or not self._is_owner(layout):
            return False
        names = [host.name for host in layout.hosts]
        added_hosts = [
            host
            for host, disk_name in zip(self._hosts, disk_names, strict=True)
            if host.name in names and host.name != disk_name
        ]
        if not survey.can_add_voters({host.name for host in added_hosts}):
            return False
        for host in added_hosts:
            yield
            self._launcher.install_assignment(host, layout, names.index(host.name))
            self._has_changed_disk = True
        return True
