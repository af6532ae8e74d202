"""The value on which a run's voters agree. See docs/internals/epochs.md."""

import msgspec

from lighttime.cluster.placement.layout import Layout
from lighttime.scenario.commands import Command


class EpochRecord(msgspec.Struct, frozen=True):
    """Records form a chain: a majority of the voters of each one chooses its successor.

    A layout in `run.json` or in an assignment has been chosen, so it implies a record.
    """

    layout: Layout
    has_started: bool = False  # the clock; until then, no node of the epoch confirms anything
    revision: int = 0  # the records since the start; each has added at most one command
    commands: tuple[Command, ...] = ()  # of this epoch

    def get_version(self) -> tuple[int, bool, str, bool, int]:
        """Return the sort key. Two epochs share a number only if one had no majority."""
        layout = self.layout
        return layout.epoch, layout.is_forced, layout.epoch_id, self.has_started, self.revision

    def list_commands(self) -> tuple[Command, ...]:
        return self.layout.commands + self.commands

    def append_commands(self, *commands: Command) -> "EpochRecord":
        """Return a successor. One without a new command only ends the holds."""
        return EpochRecord(
            self.layout, self.has_started, self.revision + 1, self.commands + commands
        )

    def has_epoch_of(self, layout: Layout) -> bool:
        return (self.layout.epoch, self.layout.epoch_id) == (layout.epoch, layout.epoch_id)

    def list_voters(self) -> list[str]:
        """Return the names of the hosts and, if their number is even, that of the run directory."""
        names = [host.name for host in self.layout.hosts]
        return names if len(names) % 2 else [*names, self.layout.directory.get_voter_name()]

    def has_majority(self, names: set[str]) -> bool:
        voters = self.list_voters()
        return 2 * len(names.intersection(voters)) > len(voters)
