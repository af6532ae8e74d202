from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lighttime.cluster.launch.epoch_proposal import EpochProposal, OutdatedStoreError
from lighttime.cluster.placement.epochs import HostInventory
from lighttime.cluster.placement.layout import Layout
from lighttime.store.identity import NO_EPOCH


class LateStartProposal(EpochProposal):
    """The clock starts just before the hosts are deactivated, and they lack a read quorum."""

    has_started = False

    def _deactivate_host(self, host):
        self.has_started = True

    def _identify_epoch(self, next_layout):
        return next_layout

    def _find_required_epoch(self, inventories):
        return 0 if self.has_started else NO_EPOCH

    def _plan_layout(self, inventories, required_epoch, *, is_forced):
        return replace(self._layout, epoch=1, required_epoch=required_epoch, is_forced=is_forced)

    def _describe_outdated_store(self, required_epoch):
        return "no read quorum" if required_epoch == 0 else ""


def create_proposal():
    layout = Layout("0" * 16, ["x"], [0], 1.0)
    host = SimpleNamespace(get_inventory=lambda: HostInventory("a", 0))
    deployment = SimpleNamespace(layout=layout, map_hosts=lambda operation: [operation(0, host)])
    return LateStartProposal(layout, deployment, None, None, {})


def test_stores_are_checked_for_an_epoch_that_starts_during_the_proposal():
    with pytest.raises(OutdatedStoreError, match="no read quorum"):
        create_proposal().choose_epoch()
    assert create_proposal().choose_epoch(force=True).is_forced
