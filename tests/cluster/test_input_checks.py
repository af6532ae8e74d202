"""Preflight, bad input and exit statuses."""

import socket

import msgspec
import pytest
import zstandard

from lighttime.cli.main import main
from lighttime.cluster.launch.preflight import ResourceModel, check_resources, estimate_resources
from lighttime.cluster.launch.provisioning import check_machines
from lighttime.cluster.local.resources import Machine
from lighttime.cluster.placement.layout import HostEntry, Layout
from lighttime.cluster.remote.hosts_file import read_hosts_file
from lighttime.cluster.remote.messages import receive_files
from lighttime.plan.errors import InputError
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.writer import format_scenario, write_files
from lighttime.transport.blocking import BlockingConnection
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

GIGABYTE = 10**9
DAY_S = 86_400
MACHINE = Machine(4, 1024, 4096, 8 * GIGABYTE, 10 * GIGABYTE)


def check_month(first_contact_day, payload_mode="real", **machine_changes):
    """Check a plan that offers 2.6 GB a day for 30 days."""
    flow = make_flow("a", "b", count=30 * DAY_S, size=30_000)
    plan = make_scenario(
        make_bidirectional_contacts("a", "b", first_contact_day * DAY_S, 31 * DAY_S), [flow]
    ).plan
    machine = msgspec.structs.replace(MACHINE, **machine_changes)
    return check_resources(estimate_resources(plan, payload_mode), machine, "this machine")


@pytest.mark.parametrize(
    "limit", [{"task_limit": 6}, {"memory_bytes": 10**6}, {"disk_bytes": 10**6}]
)
def test_host_that_cannot_hold_its_mirrors_is_refused(limit):
    model = ResourceModel(make_scenario(make_bidirectional_contacts("a", "b", 0, 100)).plan, "real")
    hosts = [HostEntry("127.0.0.1", 1, "nodes"), HostEntry("127.0.0.1", 2, "mirrors")]
    layout = Layout("0" * 16, ["a", "b"], [0, 0], 1.0, hosts, [1, 1])
    machines = [MACHINE, msgspec.structs.replace(MACHINE, **limit)]
    (problem,) = check_machines(model, layout, machines).problems
    assert problem.startswith("host mirrors ")


@pytest.mark.parametrize(
    ("limit", "problem_count"),
    [({"task_limit": 6}, 1), ({"memory_bytes": 10**6}, 1), ({"disk_bytes": 10**6}, 0)],
)
def test_witness_needs_processes_but_no_store(limit, problem_count):
    model = ResourceModel(make_scenario(make_bidirectional_contacts("a", "b", 0, 100)).plan, "real")
    hosts = [HostEntry("127.0.0.1", 1, "nodes"), HostEntry("127.0.0.1", 2, "witness")]
    layout = Layout("0" * 16, ["a", "b"], [0, 0], 1.0, hosts)
    machines = [MACHINE, msgspec.structs.replace(MACHINE, **limit)]
    problems = check_machines(model, layout, machines).problems
    assert [problem.split()[1] for problem in problems] == ["witness"] * problem_count


def test_disk_need_follows_live_data():
    for result in (check_month(0), check_month(10, "virtual")):
        assert result.problems == result.warnings == []
    (problem,) = check_month(10).problems
    assert "at least 25" in problem
    assert "--payload virtual" in problem


@pytest.mark.parametrize(
    ("limit", "remedy"),
    [("descriptor_limit", "ulimit -Hn"), ("task_limit", "ulimit -Hu"), ("memory_bytes", "--hosts")],
)
def test_each_exceeded_limit_names_its_remedy(limit, remedy):
    (problem,) = check_month(0, **{limit: 3}).problems
    assert remedy in problem


def test_memory_of_each_host_includes_the_cost_tables_of_all_nodes():
    def estimate_memory(node_count):
        nodes = ["a", "b", *map(str, range(node_count - 2))]
        plan = make_scenario(make_bidirectional_contacts("a", "b", 0, 100), nodes=nodes).plan
        return estimate_resources(plan, nodes=[0]).expected_memory_bytes

    assert estimate_memory(10_000) - estimate_memory(2) == pytest.approx(2.6e9, rel=0.05)


@pytest.mark.parametrize(
    ("count", "size", "measured_memory", "measured_disk"),
    [(1, 120 * 10**9, 2471e6, 423e6), (100, 10**9, 727e6, 105e6)],
)
def test_estimate_includes_stranded_fragments(count, size, measured_memory, measured_disk):
    flow = make_flow("a", "b", count=count, size=size, lifetime=1800)
    plan = build_run_config(
        make_scenario(make_bidirectional_contacts("a", "b", 100, 110), [flow], end=3600)
    ).plan
    estimate = estimate_resources(plan, "virtual")
    assert estimate.expected_memory_bytes == pytest.approx(measured_memory, rel=0.3)
    assert estimate.expected_disk_bytes == pytest.approx(measured_disk, rel=0.3)


def test_hosts_file_problems_are_listed_with_their_lines(tmp_path):
    path = tmp_path / "hosts.toml"
    path.write_text(
        '[[hosts]]\naddress = "127.0.0.1"\nprot = 1\n[[hosts]]\naddress = "127.0.0.1"\n'
    )
    with pytest.raises(InputError) as error:
        read_hosts_file(path)
    unknown_key, repetition = error.value.problems
    assert unknown_key == f"{path}:3: unknown key 'prot'; did you mean 'port'?"
    assert repetition.startswith(f"{path}:4: host '127.0.0.1:4600' repeats")


def test_hosts_file_and_key_may_be_saved_by_windows_but_not_be_public(testbed):
    path = testbed.directory / "hosts.toml"
    path.write_bytes(
        b'\xef\xbb\xbfkey_file = "cluster.key"\r\n[[hosts]]\r\naddress = "127.0.0.1"\r\n'
    )
    assert read_hosts_file(path).key_file == testbed.key_file
    testbed.key_file.chmod(0o644)
    with pytest.raises(InputError, match="chmod 600"):
        read_hosts_file(path)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["frobnicate"], "unknown command 'frobnicate'"),
        (["host", "--address", "0.0.0.0"], "--key-file is required"),
        (["status", "."], "not a run directory"),
        (["stop", "."], "not a run directory"),
        (["resume", "missing"], "not a run directory"),
        (["run", "{scenario}", "--speed", "nan"], "invalid speed 'nan'"),
        (["run", "{scenario}", "--in-process", "--speed", "60"], "neither be paced"),
        (["run", "{scenario}", "--in-process", "--out", "."], "not an empty directory"),
        (["run", "{scenario}", "--in-process", "--out", "{run}"], "already holds a run"),
    ],
)
def test_bad_input_exits_with_status_2_and_changes_nothing(
    arguments, message, scenario_directory, reference_directory, tmp_path, monkeypatch, capsys
):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("lighttime.cli.host.create_listener", pytest.fail)
    (tmp_path / "notes.txt").write_text("mine")
    with pytest.raises(SystemExit) as error:
        main(
            [
                text.format(scenario=scenario_directory, run=reference_directory)
                for text in arguments
            ]
        )
    assert error.value.code == 2
    assert message in capsys.readouterr().err
    assert [path.name for path in tmp_path.iterdir()] == ["notes.txt"]


def test_undelivered_bytes_fail_a_run_only_if_delivery_is_required(tmp_path):
    scenario = make_scenario(
        make_bidirectional_contacts("a", "b", 0, 10), [make_flow("a", "b", start=20)]
    )
    write_files(tmp_path, format_scenario(scenario))
    run_directory = str(tmp_path / "run")
    for arguments, expected_status in (
        (["run", str(tmp_path), "--out", run_directory, "--in-process", "--require-delivery"], 3),
        (["resume", run_directory], 0),
    ):
        with pytest.raises(SystemExit) as error:
            main(arguments)
        assert error.value.code == expected_status


@pytest.mark.parametrize("name", ["../escape", "ledger/../../escape", "{root}/escape", "run.json"])
def test_a_host_can_write_only_result_files(name, tmp_path):
    sender, receiver = map(BlockingConnection, socket.socketpair())
    with sender, receiver, pytest.raises(OSError, match="unexpected file name"):
        sender.send(msgspec.msgpack.encode([name.format(root=tmp_path)]))
        sender.send(b"")
        receive_files(receiver, tmp_path / "run", ("ledger",))
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    "chunk", [b"raw", zstandard.compress(bytes(2 << 20))], ids=["raw", "large"]
)
def test_invalid_file_chunk_is_a_protocol_error(chunk, tmp_path):
    sender, receiver = map(BlockingConnection, socket.socketpair())
    with sender, receiver, pytest.raises(OSError, match="file chunk"):
        sender.send(msgspec.msgpack.encode(["name"]))
        sender.send(chunk)
        receive_files(receiver, tmp_path)
