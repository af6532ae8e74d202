"""The trials that wait for a worker. No operation's cost grows with their number."""

from collections import Counter
from collections.abc import Mapping, Set

from lighttime.replay.worker import Trial


class PendingTrials:
    """A queue by key. `needed_keys` are those of the current batch; the others are speculative.

    `past_keys` has the result of `identify_past` for each key that is added.
    """

    def __init__(self, needed_keys: Set[str], past_keys: Mapping[str, str | None]) -> None:
        self.needed_keys = needed_keys
        self.needed_count = 0  # of the pending trials
        self.past_user_counts: Counter[str | None] = Counter()  # of the same, by past key
        self._past_keys = past_keys
        self._trials: dict[str, Trial] = {}
        # By load and key: a rank, of which the greatest is first in the queue, and last here.
        self._ranks: dict[float, dict[str, int]] = {}
        self._rank_count = 0

    def __len__(self) -> int:
        return len(self._trials)

    def __contains__(self, key: str) -> bool:
        return key in self._trials

    def prepend_trial(self, key: str, trial: Trial) -> None:
        """Make `trial` the first, even if it is already pending."""
        if key in self._trials:
            self.remove_trial(key)
        self._rank_count += 1
        self._trials[key] = trial
        self._ranks.setdefault(trial.load, {})[key] = self._rank_count
        self._update_counts(key, 1)

    def remove_trial(self, key: str) -> None:
        load = self._trials.pop(key).load
        ranks = self._ranks[load]
        if key == next(reversed(ranks)):
            ranks.popitem()  # unlike `del`, it leaves no empty entry for `reversed` to skip
        else:
            del ranks[key]
        if not ranks:
            del self._ranks[load]
        self._update_counts(key, -1)

    def find_first_trial(self, max_load: float) -> tuple[str, Trial] | None:
        """Return the first key and trial with a load below `max_load`."""
        heads = [
            next(reversed(ranks.items())) for load, ranks in self._ranks.items() if load < max_load
        ]
        if not heads:
            return None
        key = max(heads, key=lambda head: head[1])[0]
        return key, self._trials[key]

    def _update_counts(self, key: str, change: int) -> None:
        self.needed_count += change * (key in self.needed_keys)
        self.past_user_counts[self._past_keys[key]] += change
