"""Schedules of faults and commands: their text form, and how a seed draws one."""

from functools import partial
from random import Random
from typing import NamedTuple, Self

from verification.replica_model.cluster import HOST_NAMES, Configuration

DIRECTORY_LABELS = ["run", "second"]
ACTION_COUNTS = [4, 7, 12]
SETTLING_STEP_COUNT = 600
STEP_COUNTS = [0, 3, 10, 25, 60, 150, SETTLING_STEP_COUNT, SETTLING_STEP_COUNT]
RACING_STEP_COUNTS = [0, 0, 3, 6, 12, 25, 50]  # launchers overlap
HOST_ACTIONS = {
    "crash": 3,
    "boot": 3,
    "kill_nodes": 1,
    "erase": 2,
    "restore": 4,
    "restore_replicas": 2,
    "restore_stores": 1,
    "erase_mirrors": 1,
    "stall_mirror": 2,
    "swap_addresses": 1,
    "start_copy": 1,
    "list_copy": 1,
}
DIRECTORY_ACTIONS = {
    "resume": 8,
    "force": 1,
    "detach": 2,
    "lose_directory": 1,
    "copy_directory": 1,
    "restore_directory": 1,
}
NETWORK_ACTIONS = {"partition": 4, "heal": 1, "pause": 3, "unpause": 2}
REQUEST_TYPES = ["Read", "Restore", "Prepare", "Accept", "Learn"]
# An action of the second kind is inserted somewhere before each one of the first.
PREREQUISITES = {
    "restore": "back_up",
    "restore_replicas": "back_up",
    "restore_stores": "back_up",
    "restore_directory": "back_up_directory",
    "list_copy": "start_copy",
}
EPOCH_ACTION_SETS = [
    ["resume", "partition", "restore"],
    ["resume", "partition", "erase"],
    ["resume", "crash", "restore"],
    ["resume", "crash", "boot", "restore_replicas"],
    ["resume", "partition", "restore_replicas", "erase_mirrors", "kill_nodes"],
    ["resume", "partition", "heal", "stall_mirror", "erase", "kill_nodes"],
    ["resume", "partition", "pause", "unpause"],
    ["resume", "partition", "pause", "unpause", "restore", "erase"],
    ["resume", "partition", "restore", "lose_directory"],
    ["resume", "partition", "copy_directory", "restore_directory"],
]
FAILOVER_ACTIONS = {"fail_over": 12, "expire_lease": 1, "cut_link": 2}
FAILOVER_ACTION_SETS = [
    ["partition", "heal"],
    ["partition", "heal", "cut_link", "expire_lease", "pause", "unpause"],
    ["crash", "boot", "erase"],
    ["partition", "heal", "stall_mirror", "erase_mirrors", "kill_nodes"],
    ["crash", "boot", "restore", "restore_replicas", "restore_stores"],
    ["partition", "heal", "restore", "erase", "pause", "unpause"],
    ["resume", "partition", "heal", "detach", "pause", "unpause"],
    ["resume", "partition", "restore", "erase", "lose_directory", "restore_directory"],
    [*HOST_ACTIONS, *DIRECTORY_ACTIONS, *NETWORK_ACTIONS, *FAILOVER_ACTIONS],
]
GROUP_RESTORE_ACTIONS = {"stall_mirror": 4, "partition": 3, "heal": 2, "crash": 1, "boot": 1}
MIRROR_CHANGE_ACTIONS = {
    "stall_mirror": 5,
    "partition": 3,
    "heal": 3,
    "cut_link": 1,
    "kill_nodes": 2,
    "boot": 2,
    "pause_mirror": 2,
    "pause_server": 3,
}
CONFIGURATIONS = [
    Configuration(1, (0,), is_mirrored=False),
    Configuration(2, (0,), is_mirrored=True),
    Configuration(2, (0, 1), is_mirrored=True),
    Configuration(2, (0,), is_mirrored=False),
    Configuration(2, (0, 1), is_mirrored=False),
    Configuration(3, (0,), is_mirrored=True),
    Configuration(3, (0, 1), is_mirrored=True),
    Configuration(3, (0,), is_mirrored=True, voter_only_names="c"),
    Configuration(3, (0,), is_mirrored=False),
    Configuration(3, (0, 1), is_mirrored=False),
    Configuration(3, (0, 0), is_mirrored=True),
    Configuration(4, (0,), is_mirrored=True),
    Configuration(4, (0, 0), is_mirrored=True),
    Configuration(4, (0, 2), is_mirrored=True),
]


class Action(NamedTuple):
    """`kind` is a method of `Simulation`. The processes then make `step_count` steps."""

    kind: str
    arguments: tuple[str, ...] = ()
    step_count: int = SETTLING_STEP_COUNT
    seed: int = 0  # of the order of those steps

    @classmethod
    def parse_text(cls, text: str) -> Self:
        """`text` is like "resume run ab", "resume run ab +25" or "resume run ab +25/7"."""
        words, _, numbers = text.partition(" +")
        kind, *arguments = words.split()
        return cls(kind, tuple(arguments), *map(int, filter(None, numbers.split("/"))))

    def format_text(self) -> str:
        return " ".join([self.kind, *self.arguments, f"+{self.step_count}/{self.seed}"])


class FaultSequence(NamedTuple):
    configuration: Configuration
    actions: list[Action]  # the first one starts the run


def _draw_arguments(random: Random, kind: str, names: str, faulty_names: str) -> list[str]:
    if kind == "fail_over":
        names = names.replace(random.choice([*names, *faulty_names, *[""] * 3]), "")
        return [random.choice([*names, "run"]), names]
    if kind == "cut_link":
        return [random.choice([*names, "run"]), random.choice(names)]
    if kind in (*HOST_ACTIONS, "expire_lease", "pause_mirror", "pause_server"):
        return [random.choice(faulty_names), *random.sample(names, kind == "swap_addresses")]
    if kind == "pause":
        label = random.choice([*DIRECTORY_LABELS, *DIRECTORY_LABELS, *names])
        return [label, random.choice(REQUEST_TYPES), *random.sample(names, random.randrange(2))]
    if kind == "partition":
        labels = [*names, *DIRECTORY_LABELS]
        return sorted(random.sample(labels, random.randint(1, len(labels) // 2 + 1)))
    arguments = random.choices(DIRECTORY_LABELS, [3, 2], k=kind in DIRECTORY_ACTIONS)
    if kind in ("resume", "force"):
        arguments.append("".join(sorted(random.sample(names, random.randint(1, len(names))))))
    return arguments


def draw_schedule(seed: int, *, has_failovers: bool = False) -> FaultSequence:
    """Each schedule leaves out some kinds of action, which makes long chains of the rest likely."""
    random = Random(seed)
    configurations = [c for c in CONFIGURATIONS if not has_failovers or c.host_count > 1]
    configuration = random.choice(configurations)._replace(
        is_directory_local=random.random() < 0.3,
        is_detached=random.random() < 0.4,
        is_lossy=random.random() < 0.3,
    )
    names = HOST_NAMES[: configuration.host_count + (random.random() < 0.3)]
    faulty_names = random.choice([names, names[:2], names[0]])
    weights = HOST_ACTIONS | DIRECTORY_ACTIONS | NETWORK_ACTIONS
    kinds = [kind for kind in weights if random.random() < 0.15 * weights[kind] + 0.1]
    kinds = random.choice([kinds, random.choice(EPOCH_ACTION_SETS)])
    if has_failovers:
        weights, kinds = (
            weights | FAILOVER_ACTIONS,
            ["fail_over", *random.choice(FAILOVER_ACTION_SETS)],
        )
    step_counts = random.choice([STEP_COUNTS, STEP_COUNTS, RACING_STEP_COUNTS])
    actions = [Action("run", (), random.choice([*STEP_COUNTS, random.randrange(200)]), seed)]
    if has_failovers and random.random() < 0.8:
        actions[0] = actions[0]._replace(step_count=SETTLING_STEP_COUNT)
    isolated_labels: set[str] = set()
    for _ in range(random.choice(ACTION_COUNTS) * (1 + has_failovers)):
        (kind,) = random.choices(kinds, [weights[kind] for kind in kinds])
        arguments = tuple(_draw_arguments(random, kind, names, faulty_names))
        if kind in ("partition", "heal"):
            isolated_labels = set(arguments)
        if kind in ("resume", "force"):  # it lists only hosts on its side of the partition
            label, listed_names = arguments
            side = [n for n in names if (n in isolated_labels) == (label in isolated_labels)]
            arguments = label, "".join([name for name in side if name in listed_names] or side)
            if arguments[1] in ("", configuration.voter_only_names):
                continue
        if kind in PREREQUISITES:
            action = Action(PREREQUISITES[kind], arguments, random.choice(step_counts))
            actions.insert(random.randint(1, len(actions)), action)
        actions.append(Action(kind, arguments, random.choice(step_counts), random.randrange(100)))
    return FaultSequence(configuration, actions)


def _draw_actions(
    random: Random, names: str, weights: dict[str, int], max_count: int
) -> list[Action]:
    actions = []
    for kind in random.choices([*weights], [*weights.values()], k=random.randint(0, max_count)):
        arguments = _draw_arguments(random, kind, names, names)
        arguments = arguments[:1] if kind == "partition" else arguments
        step_count = random.choice(STEP_COUNTS)
        actions.append(Action(kind, tuple(arguments), step_count, random.randrange(100)))
    return actions


def draw_mirror_change(seed: int, *, has_failovers: bool = False) -> FaultSequence:
    """Nodes restart and replace mirrors before, during and after a new epoch. No disk is harmed."""
    random = Random(seed)
    configurations = [c for c in CONFIGURATIONS if c.is_mirrored and c.host_count > 2]
    configuration = random.choice(configurations)._replace(is_detached=random.random() < 0.5)
    names = HOST_NAMES[: configuration.host_count]
    draw_actions = partial(_draw_actions, random, names, MIRROR_CHANGE_ACTIONS)
    actions = [Action("run", (), SETTLING_STEP_COUNT, seed)]
    for _ in range(random.randint(1, 2)):
        actions += draw_actions(5)
        if random.random() < 0.3:  # a recovery that no member answers is interrupted
            actions += [Action("pause_server", (name,), 0) for name in random.sample(names, 2)]
            actions += [Action("boot", (names[0],)), Action("kill_nodes", (names[0],), 0)]
            actions += [Action("unpause"), *draw_actions(3)]
        omitted_name = random.choice([names[0], random.choice(names)])
        kept_names = names.replace(omitted_name, "")
        if len(names) > 3 and random.random() < 0.3:
            kept_names = kept_names.replace(random.choice(kept_names), "")
        label = random.choice(kept_names) if has_failovers else "run"
        if random.random() < 0.5:  # the omitted host is lost at once
            actions += [Action("crash", (omitted_name,), 0), Action("heal", (), 0)]
        else:  # its nodes run on while the proposer waits
            actions += [Action("heal", (), 0), Action("pause", (label, "Prepare"), 0)]
        actions.append(Action("fail_over" if has_failovers else "resume", (label, kept_names)))
        actions += [*draw_actions(3), Action("heal", (), 0), Action("unpause")]
    return FaultSequence(configuration, actions + draw_actions(4))


def draw_group_restore(seed: int, *, has_failovers: bool = False) -> FaultSequence:
    """Several hosts return at once from backups, between which and now their mirrors have changed.

    `draw_schedule` restores one host at a time, which has usually caught up before the next.
    """
    random = Random(seed)
    configurations = [c for c in CONFIGURATIONS if c.is_mirrored and c.host_count > 2]
    configuration = random.choice(configurations)._replace(
        is_directory_local=random.random() < 0.3, is_detached=random.random() < 0.4
    )
    names = HOST_NAMES[: configuration.host_count]
    group = random.sample(names, random.randint(1, len(names) - 1))
    weights = GROUP_RESTORE_ACTIONS | ({"fail_over": 2} if has_failovers else {})

    draw_actions = partial(_draw_actions, random, names)
    actions = [Action("run", (), SETTLING_STEP_COUNT, seed), *draw_actions(weights, 2)]
    actions += [Action("back_up", (name,), random.choice([0, 0, 10, 60])) for name in group]
    actions += draw_actions(weights, 4)
    for name in names:
        if name in group or random.random() < 0.3:
            actions.append(Action("restore" if name in group else "boot", (name,), 0))
    if random.random() < 0.5:  # that daemon answers, but is late to start its mirror server
        actions.append(Action("pause", (random.choice(names), "Read"), 0))
    for kind in ("heal", "unpause"):
        actions.append(Action(kind, (), random.choice(STEP_COUNTS), random.randrange(100)))
    return FaultSequence(configuration, actions + draw_actions(weights, 2))
