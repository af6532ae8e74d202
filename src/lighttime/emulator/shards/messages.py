"""What a sharded driver and its child processes send to each other."""

from dataclasses import replace
from pathlib import Path
from typing import Final, NamedTuple

from lighttime.emulator.driver import ChildUsage, NodeCounters
from lighttime.emulator.node_snapshots import Snapshot
from lighttime.emulator.shards.mailbox import Mailbox
from lighttime.plan.model import IntArray
from lighttime.scenario.run_config import RunConfig

CLOSE: Final = -1  # any other command is the argument of `run_until` or of `save_nodes`
SIGNAL_STATUS: Final = 128  # plus the signal that has killed a shard: the exit status of the server


class ShardRequest(NamedTuple):
    """The lists are by shard. The children inherit the descriptors under the same numbers."""

    run_config: RunConfig | None  # None is the input of `snapshot`
    snapshot: Snapshot | None
    owners: IntArray  # by node: its shard
    prefetcher_count: int
    capture_directory: Path | None
    connection_descriptors: list[int]
    row_mailboxes: list[Mailbox]
    kind_mask: int  # see `LedgerWriter`


def select_main_tables(run_config: RunConfig, snapshot: Snapshot | None) -> RunConfig:
    """Return `run_config` with the `routing_tables` in force in the middle of the remaining run."""
    time = ((snapshot.time if snapshot else 0) + run_config.plan.end) // 2
    revisions = [item for item in run_config.list_revisions(0) if item.time <= time]
    return replace(run_config, routing_tables=revisions[-1].routing_tables)


class ShardLoad(NamedTuple):
    """Totals since the start of a shard."""

    event_count: int
    early_event_count: int  # of the events that ran while it waited for other shards
    round_count: int
    wait_time: int  # wall nanoseconds without a safe event


class ShardReply(NamedTuple):
    """Answers a command. The lists are by node of the shard; the rows are in its mailbox."""

    row_sizes: list[int]
    counters: list[NodeCounters]
    usage: ChildUsage
    load: ShardLoad
