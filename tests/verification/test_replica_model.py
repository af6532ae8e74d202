import re
from collections import Counter
from random import Random

import pytest

from verification.replica_model.cluster import Configuration
from verification.replica_model.defects import DEFECTS
from verification.replica_model.schedules import (
    Action,
    FaultSequence,
    draw_group_restore,
    draw_mirror_change,
    draw_schedule,
)
from verification.replica_model.search import check_schedule, shrink_schedule
from verification.replica_model.simulation import Simulation

ORDER_COUNT = 20
ONE_HOST = Configuration(1, (0,), is_mirrored=False)
TWO_HOSTS = Configuration(2, (0,), is_mirrored=True)
THREE_HOSTS = Configuration(3, (0,), is_mirrored=True)
UNMIRRORED = Configuration(2, (0, 1), is_mirrored=False)
WITH_VOTER = THREE_HOSTS._replace(voter_only_names="c")
TWO_DETACHED = TWO_HOSTS._replace(is_detached=True)
THREE_DETACHED = THREE_HOSTS._replace(is_detached=True)
VOTER_DETACHED = WITH_VOTER._replace(is_detached=True)
SPREAD_MIRRORS = Configuration(4, (0, 0), is_mirrored=True, is_directory_local=True)
WITH_SPARE = SPREAD_MIRRORS._replace(node_hosts=(0,))
TWO_NODES = TWO_HOSTS._replace(node_hosts=(0, 0))

SPLIT_RUN = "run; partition b second; resume second b; resume run a"
OLD_VOTER = "run; back_up a; partition b; resume run ac; crash c; restore a; heal"
OLD_EPOCH = "run; back_up a; resume run a; restore a"
SECOND_EPOCH = "partition c; resume run ab; restore a +0; partition b run; unpause second"
LOST_VOTE = "partition b; pause second Read a; heal"  # the request to b has been waiting
RESTART_WITHOUT_MIRROR = "run; back_up a; crash a +0; erase_mirrors b x +0; restore a"
# The reboot erases the acknowledged sequence numbers of host b.
REBOOT_WITHOUT_MIRROR = "run; back_up a; crash a +0; boot b +0; erase_mirrors b x +0"
RESTORE_WITHOUT_MIRROR = "run; back_up a; restore_replicas a +0; erase_mirrors b"
# Only the shared memory of one host shows that both are backups.
RESTORED_STORE_AND_IMAGE = "run; back_up a +0; back_up b; restore_replicas a +0; restore b"
RESTORED_MIRROR_AND_IMAGE = "run; back_up a +0; back_up b; restore_replicas b +0; restore a"
SECOND_RESTORE = (
    "run; back_up a; restore_replicas a +12; back_up a; restore_replicas a +0; crash b; "
    "resume run a"
)
LATE_SPARE = (
    "run; back_up a; back_up b; stall_mirror c; restore a +0; restore b +0; pause d Read +0; "
    "boot d; unpause"
)
RETURNED_MIRROR = (
    "run; stall_mirror b; back_up a; back_up c; stall_mirror d; restore a +0; restore c"
)
KILLED_RECOVERY = "run; pause_server b +0; pause_server c +0; boot a; kill_nodes a +0; unpause"
CUT_OFF_WITNESS = "run; back_up a; partition b +0; restore a; resume run a; heal"
LAGGING_MIRROR = "run; partition c; back_up a; crash b +0; heal +0; restore a; resume run ac"
LISTED_COPY = (
    "run; limit_requests 0; start_copy b; list_copy b; {}; pause run Accept; resume run b; "
    "unlist_copy b; resume second abc; unpause"
)
# By rule: another one that protects its schedule too, and that its test therefore also disables.
COVERING_RULES = {
    "retained version": "acknowledged sequence",
    "replacement": "lost commit",
    "recorded term": "rejected term",
    "rejected term": "recorded term",
}
# For each key of `DEFECTS`, a schedule that is safe only because of that rule.
SCHEDULES = {
    "majority": (TWO_HOSTS, SPLIT_RUN),
    "directory identity": (TWO_HOSTS, SPLIT_RUN),
    "restarted voter, daemon": (VOTER_DETACHED, OLD_VOTER),
    "restarted voter, launcher": (VOTER_DETACHED, f"{OLD_VOTER}; resume second ab"),
    "sole voter": (TWO_DETACHED, "run; resume run a; back_up a; resume run ac; restore a"),
    "added voters": (
        THREE_HOSTS,
        "run +0; partition b; heal; resume second abc; erase a; erase b; partition c second; "
        "resume run ab",
    ),
    "second read": (
        VOTER_DETACHED,
        "run; lose_directory run; back_up a; pause second Read a; resume second ac; "
        f"{SECOND_EPOCH}",
    ),
    "restore": (THREE_HOSTS, "run"),
    "incarnation": (
        THREE_DETACHED,
        "run; back_up a; pause a Restore; boot a; pause second Restore; resume second ac; "
        f"{SECOND_EPOCH}",
    ),
    "promise": (
        THREE_DETACHED,
        "run; pause run Accept; resume run ab; pause second Accept; resume second bc; "
        "pause run Learn; unpause second",
    ),
    "earlier proposal": (THREE_DETACHED, "run; pause run Learn; resume run ab; resume second bc"),
    "pending epoch": (
        THREE_DETACHED,
        "run; back_up a; pause run Learn; resume run ad; partition b c; unpause; restore a +0; "
        "heal",
    ),
    "confirmation": (VOTER_DETACHED, OLD_VOTER),
    "agreed start": (THREE_HOSTS, "run"),
    "required epoch": (TWO_HOSTS, f"{OLD_EPOCH}; resume run ab"),
    "deployed epoch": (TWO_DETACHED, f"{OLD_EPOCH}; resume run b"),
    "listed vote": (
        THREE_DETACHED,
        "run; pause b Read; pause run Learn c; resume run a; back_up a; crash c; unpause run; "
        f"unpause; restore a; pause second Read b; resume second ab; {LOST_VOTE}; "
        f"pause second Read b; {LOST_VOTE}; unpause",
    ),
    "omitted commits": (TWO_DETACHED, "run; back_up a; restore a; resume run a"),
    "continuous voters": (
        Configuration(3, (0,), is_mirrored=False, is_detached=True),
        "run; back_up a; pause a Prepare; resume run ab; back_up b; unpause; restore a +0; "
        "restore b +0; resume run ab",
    ),
    "disk check": (TWO_NODES, f"{REBOOT_WITHOUT_MIRROR}; restore a; resume run ab"),
    "old-disk marker": (
        TWO_HOSTS._replace(node_hosts=(0, 1)),
        "run; back_up a; erase_mirrors b x +12; boot b +60; restore a",
    ),
    "acknowledged sequence": (TWO_HOSTS, f"{RESTORED_STORE_AND_IMAGE}; resume run ab"),
    "synced version": (TWO_HOSTS, RESTORE_WITHOUT_MIRROR),
    "retained version": (
        TWO_HOSTS,
        "run; back_up b; crash a +0; expire_lease b +0; restore_replicas b +0; resume run b",
    ),
    "read quorum of an epoch": (
        TWO_NODES,
        f"{REBOOT_WITHOUT_MIRROR}; pause a Read; restore a +0; resume run abc; unpause",
    ),
    "read quorum of a node": (
        THREE_HOSTS,
        "run; partition b; back_up a; restore_stores a +0; erase_mirrors c +0; heal",
    ),
    "verified store": (WITH_SPARE, "run; partition c; back_up a; partition b +0; restore a"),
    "other members": (WITH_SPARE, LATE_SPARE),
    "mirrored commit": (THREE_HOSTS, "run"),
    "retained mirror": (
        WITH_SPARE._replace(is_detached=True),
        "run; partition d; stall_mirror b; heal +40; partition c; partition a d +0; resume run bc",
    ),
    "lagging new mirror": (
        THREE_DETACHED,
        "run; partition c; stall_mirror c; pause_mirror c +0; heal; crash a +0; resume run bc",
    ),
    "unplanned mirror": (
        SPREAD_MIRRORS._replace(is_directory_local=False),
        "run; pause c Prepare +0; fail_over c bcd; stall_mirror d; stall_mirror c; unpause",
    ),
    "omitted spare": (
        WITH_SPARE._replace(is_directory_local=False),
        "run; limit_requests 0; pause run Prepare +0; resume run bc; stall_mirror c; unpause",
    ),
    "recorded term": (WITH_SPARE, f"{KILLED_RECOVERY}; stall_mirror b"),
    "rejected term": (WITH_SPARE, f"{KILLED_RECOVERY}; stall_mirror b"),
    "late change of members": (
        WITH_SPARE._replace(is_detached=True),
        "run; pause_store a; stall_mirror c; partition b +0; kill_nodes a +0; unpause; "
        "partition a c +0; resume run bd",
    ),
    "store's sync": (
        TWO_DETACHED,
        "run; limit_requests 0; back_up a; limit_requests 1; limit_requests 0 +0; crash b +0; "
        "restore a; limit_requests 2; resume run a; resume run ab",
    ),
    "lost commit": (TWO_DETACHED, CUT_OFF_WITNESS),
    "announced epoch": (
        TWO_DETACHED,
        "run; resume run a; back_up a; resume run acd; partition a +0; lose_directory run +0; "
        "restore a; heal; resume second a",
    ),
    "directory stamp": (
        TWO_HOSTS,
        "run; back_up_directory run; crash a; fail_over run b; crash b +0; "
        "restore_changed_files run +0; boot a +0; resume run a",
    ),
    "moved host": (TWO_DETACHED, LISTED_COPY.format("cut_link spare b")),
    "running original": (TWO_DETACHED, LISTED_COPY.format("cut_link run b")),
    "unstarted epoch": (
        VOTER_DETACHED,
        "run; crash a; pause b Prepare; resume run bc; crash b +0; boot a +0; resume run ac",
    ),
    "current replica": (TWO_HOSTS, f"{OLD_EPOCH}; resume run a"),
    "newest replica": (TWO_HOSTS, "run; back_up a; restore a"),
    "replacement": (TWO_DETACHED, f"{CUT_OFF_WITNESS}; resume run ab"),
    "mirror's owner": (THREE_DETACHED, "run; partition a; resume run bc; heal +0; cut_link a c"),
    "fencing": (
        THREE_DETACHED,
        "run; partition a; resume run bc; kill_nodes a; kill_nodes a; heal +0; cut_link a c",
    ),
    "installed epoch": (
        THREE_DETACHED,
        "run; partition a; resume run bc; partition b +0; erase_mirrors c",
    ),
    "witness hosts": (UNMIRRORED, "run"),
    "former witnesses": (WITH_VOTER, "run; resume run bc; back_up b; restore b +0; resume run abc"),
    "detected rollback": (
        UNMIRRORED._replace(node_hosts=(0,)),
        "run; back_up a; restore a +2000; crash b; resume run a",
    ),
    "witnessed frame": (UNMIRRORED, "run; back_up a; restore a"),
    "frame's writer": (ONE_HOST, "run; back_up a; restore a; resume run a; resume run a"),
}


def list_schedules(configuration, text):
    """Return the actions of `text` with `ORDER_COUNT` orders of their steps."""
    random, actions = Random(0), [*map(Action.parse_text, text.split("; "))]
    return [
        FaultSequence(
            configuration, [item._replace(seed=random.randrange(1000)) for item in actions]
        )
        for _ in range(ORDER_COUNT)
    ]


def count_outcomes(schedules):
    results = list(map(check_schedule, schedules))
    for result in results:
        assert not result.is_violation, result.trace
    return Counter(result.outcome for result in results)


def test_no_drawn_schedule_loses_or_repeats_a_bundle():
    outcomes = count_outcomes(map(draw_schedule, range(500)))
    assert outcomes["recovered"] > 250, outcomes
    expected_outcomes = {"no majority", "insufficient disks", "limit", "detected"}
    assert expected_outcomes <= outcomes.keys(), outcomes


def test_no_drawn_group_restore_loses_a_witnessed_bundle():
    outcomes = count_outcomes(map(draw_group_restore, range(100)))
    assert outcomes["recovered"] > 50, outcomes


@pytest.mark.parametrize("has_failovers", [False, True])
def test_no_drawn_mirror_change_stops_an_intact_run(has_failovers):
    schedules = (draw_mirror_change(seed, has_failovers=has_failovers) for seed in range(50))
    outcomes = count_outcomes(schedules)
    assert outcomes["recovered"] > 40, outcomes


def test_no_drawn_failover_loses_or_repeats_a_bundle():
    outcomes = count_outcomes(draw_schedule(seed, has_failovers=True) for seed in range(200))
    assert outcomes["recovered"] > 100, outcomes


@pytest.mark.parametrize(
    ("text", "expected_server"),
    [
        (
            "run; partition a; fail_over b bc +0; fail_over c bc; fail_over b bc +2000",
            "x on [bc] in epoch [12]",
        ),
        ("run; partition a; fail_over a a; heal", "x on a in epoch 0"),
        ("run; crash a; fail_over b bc; erase a; fail_over c abc +2000; heal", "x on a in epoch 2"),
        (
            "run; crash a; pause b Learn; fail_over b bc; unpause; fail_over c bc +2000",
            "x on [bc] in epoch [12]",
        ),
    ],
)
def test_failovers_converge_on_a_serving_epoch(text, expected_server):
    configuration = THREE_DETACHED._replace(node_hosts=(0, 1))
    for schedule in list_schedules(configuration, text):
        simulation = Simulation(configuration)
        for action in schedule.actions:
            simulation.apply_action(action)
        servers = re.findall(r"node (x .*) \(#\d+\) serves", "\n".join(simulation.cluster.trace))
        assert re.fullmatch(expected_server, servers[-1]), simulation.cluster.trace


@pytest.mark.parametrize("rule", DEFECTS)
def test_disabled_rule_causes_a_violation(monkeypatch, rule):
    schedules = list_schedules(*SCHEDULES[rule])
    if rule in COVERING_RULES:
        monkeypatch.setattr(*DEFECTS[COVERING_RULES[rule]])
    with monkeypatch.context() as patches:
        patches.setattr(*DEFECTS[rule])
        failing = next((item for item in schedules if check_schedule(item).is_violation), None)
    assert failing
    count_outcomes([failing, *schedules[:5]])
    if rule in COVERING_RULES:
        monkeypatch.undo()
        count_outcomes([failing, *schedules[:5]])


@pytest.mark.parametrize(
    ("configuration", "text"),
    [
        (TWO_HOSTS, SPLIT_RUN),
        (
            TWO_HOSTS,
            "run; crash b; resume run a; boot b; crash a; lose_directory run; resume run b",
        ),
        (UNMIRRORED._replace(host_count=3), "run; back_up a; restore a"),
        SCHEDULES["sole voter"],
        (UNMIRRORED, "run +50; back_up b; erase b; resume run ab; restore b; resume run ab"),
        (TWO_DETACHED, f"{OLD_EPOCH}; resume run a"),
        SCHEDULES["former witnesses"],
        SCHEDULES["detected rollback"],
        SCHEDULES["continuous voters"],
        (TWO_NODES, RESTART_WITHOUT_MIRROR),
        (TWO_HOSTS, f"{RESTORE_WITHOUT_MIRROR}; resume run ab"),
        (TWO_HOSTS, f"{RESTORE_WITHOUT_MIRROR}; boot a; resume run ab"),
        (TWO_NODES, SECOND_RESTORE),
        (TWO_HOSTS, f"{RESTORED_STORE_AND_IMAGE}; resume run ab; boot a; resume run ab"),
        (TWO_HOSTS, f"{RESTORED_MIRROR_AND_IMAGE}; resume run ab; boot b; resume run ab"),
        (WITH_SPARE, LATE_SPARE),
        (WITH_SPARE, RETURNED_MIRROR),
        (
            WITH_SPARE,
            "run; partition c; back_up a; back_up b; stall_mirror c; restore a +0; restore b +0; "
            "heal",
        ),
        (SPREAD_MIRRORS, "run; back_up a; restore a +60; crash b; resume run acd"),
    ],
)
def test_witnessed_rollback_is_not_excused(configuration, text):
    assert not {"limit", "detected"} & count_outcomes(list_schedules(configuration, text)).keys()


@pytest.mark.parametrize(
    ("configuration", "text"),
    [
        (TWO_DETACHED, CUT_OFF_WITNESS),
        (THREE_HOSTS, LAGGING_MIRROR),
        (
            TWO_DETACHED,
            "run; start_copy a; list_copy a; start_copy a; crash b; partition a; resume run a",
        ),
    ],
)
def test_witness_that_returns_reveals_a_rollback(configuration, text):
    outcomes = count_outcomes(list_schedules(configuration, text))
    assert outcomes["detected"] and not outcomes["limit"], outcomes


def test_restore_during_a_resume_without_a_mirror_is_not_excused():
    """In some orders, the final `resume` omits the only witness while that is down."""
    text = (
        "run; back_up a; crash a +0; erase_mirrors b x +0; pause a Read; restore a +0; "
        "resume run abc; unpause"
    )
    assert "limit" not in count_outcomes(list_schedules(TWO_NODES, text))


@pytest.mark.parametrize(
    ("configuration", "text"),
    [
        (TWO_HOSTS, "run; back_up a; restore a +0; erase b +0; resume run ab"),
        (TWO_HOSTS, "run; back_up a; back_up b; restore a +0; restore b"),
        (ONE_HOST, "run; back_up a; restore a; resume run a"),
        (THREE_HOSTS, f"{LAGGING_MIRROR}; erase b"),
        (
            VOTER_DETACHED,
            "run; back_up_directory run; resume run b; restore_directory run; erase b; "
            "resume run abc",
        ),
    ],
)
def test_rollback_without_a_surviving_witness_is_the_limit(configuration, text):
    assert count_outcomes(list_schedules(configuration, text))["limit"]


@pytest.mark.parametrize(
    "text",
    [
        "run; crash b",
        "run; partition c; kill_nodes a",
        "run; crash b; stall_mirror b; crash c",
    ],
)
def test_node_serves_without_one_of_its_mirrors(text):
    for schedule in list_schedules(WITH_SPARE, text):
        simulation = Simulation(WITH_SPARE)
        for action in schedule.actions:
            simulation.apply_action(action)
        assert simulation.clients.request_counts == {0: 0}, simulation.cluster.trace


def test_restore_that_is_detected_after_an_epoch_was_planned_loses_nothing():
    outcomes = count_outcomes([draw_schedule(104244, has_failovers=True)])
    assert not {"limit", "detected"} & outcomes.keys()


@pytest.mark.parametrize("seed", [203528, 209610, 231862, 235197, 236755])
def test_rollback_that_no_disk_shows_is_no_violation(seed):
    count_outcomes([draw_schedule(seed, has_failovers=True)])


def test_unreached_directory_of_a_sole_host_is_no_witness():
    text = (
        "run +10; resume run a +11; back_up a +53; resume second b +51; restore a +4; resume run a"
    )
    assert count_outcomes(list_schedules(WITH_VOTER, text))["limit"]


def test_shrinking_removes_the_actions_that_do_not_matter(monkeypatch):
    monkeypatch.setattr(*DEFECTS["witnessed frame"])
    schedule = list_schedules(UNMIRRORED, "run; boot b; back_up a; heal; restore a; crash b")[0]
    kinds = [action.kind for action in shrink_schedule(schedule).actions]
    assert kinds == ["run", "back_up", "restore"]
