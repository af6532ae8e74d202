"""What a sharded driver and its child processes send to each other."""

from pathlib import Path
from typing import Final, NamedTuple

from lighttime.emulator.driver import ChildUsage, NodeCounters
from lighttime.emulator.shards.mailbox import Mailbox
from lighttime.plan.model import IntArray
from lighttime.scenario.run_config import RunConfig

CLOSE: Final = -1  # any other command is the argument of `run_until`
SIGNAL_STATUS: Final = 128  # plus the signal that has killed a shard: the exit status of the server


class ShardRequest(NamedTuple):
    """The lists are by shard. The children inherit the descriptors under the same numbers."""

    run_config: RunConfig
    owners: IntArray  # by node: its shard
    prefetcher_count: int
    capture_directory: Path | None
    connection_descriptors: list[int]
    row_mailboxes: list[Mailbox]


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
