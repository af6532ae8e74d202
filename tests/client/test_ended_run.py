import re
import shutil
from random import Random

import pytest

from lighttime.client import Client, EndpointBusyError
from tests.client.test_send_recv import read_files
from tests.support.cluster import TIMEOUT_S, wait_until
from tests.support.commands import capture_command, run_main
from tests.support.held_files import write_held_files
from tests.support.live_run import PLAN_END, start_live_run
from tests.support.scenarios import make_bidirectional_contacts, make_fault, make_scenario
from tests.support.stores import damage_payload

SIZES = {"read": 10, "unacknowledged": 20, "waiting": 5_000_000, "empty": 0, "stranded": 2_500_000}
CONTENTS = {name: Random(name).randbytes(size) for name, size in SIZES.items()}


def select_contents(*names):
    return {name: CONTENTS[name] for name in names}


def test_bundles_and_reports_can_be_fetched_after_a_stop(tmp_path, capsys):
    contacts = make_bidirectional_contacts("rover", "earth", 0, PLAN_END, 1e8, 30)
    contacts += make_bidirectional_contacts("rover", "lander", PLAN_END - 100, PLAN_END)
    scenario = make_scenario(contacts, faults=[make_fault("earth", "rover")])

    def run_command(name, *options, expected_status=0):
        status, output = capture_command(capsys, name, tmp_path / "run", *options)
        assert status == expected_status, output
        return output

    with start_live_run(tmp_path, scenario) as run, Client(run.directory) as client:
        # No custody signal returns, so rover keeps its copies of these two.
        with client.open_receiver("earth") as receiver:
            client.submit("rover", "earth", CONTENTS["read"], name="read")
            client.submit("rover", "earth", b"", lifetime=1000)
            receiver.receive(TIMEOUT_S)
            receiver.acknowledge(receiver.receive(TIMEOUT_S))
            for name in ("unacknowledged", "waiting", "empty"):
                client.submit("earth", "earth", CONTENTS[name], name=name)
            receiver.receive(TIMEOUT_S)
        client.submit("rover", "lander", CONTENTS["stranded"], name="stranded")
        last = client.submit("rover", "lander", b"", lifetime=1, report_to="lander")
        wait_until(lambda: run.get_status().plan_time_s > last.creation_time + 1100, "both expire")
        assert "has not ended" in run_command("extract", "--out", tmp_path, expected_status=2)
        summary = run.stop()
        with client.open_receiver("earth"), pytest.raises(EndpointBusyError):
            client.open_receiver("earth")
    assert (summary["bundles"]["delivered"], summary["bundles"]["held"]) == (2, 4)
    assert "Held at earth" in run_command("explain", "client/earth/earth:0")

    output = run_command("extract", "--out", tmp_path / "all")
    assert read_files(tmp_path / "all") == select_contents(*list(SIZES)[1:])
    assert re.search(r"rover/earth:1: expired at rover.*a copy may have gone on", output)
    assert re.search(r"rover/lander:1: expired at rover.*it was not delivered", output)

    # A run on several hosts has exported files instead of stores.
    exported = shutil.copytree(run.directory, tmp_path / "exported")
    for index, node in enumerate(summary["nodes"]):
        write_held_files(exported, index, node["name"])
    for directory in (exported / "nodes", tmp_path / "all"):
        shutil.rmtree(directory)
    assert capture_command(capsys, "extract", exported, "--out", tmp_path / "all") == (0, output)
    assert read_files(tmp_path / "all") == select_contents(*list(SIZES)[1:])

    options = ("--endpoint", "earth", "--out", tmp_path / "out")
    run_command("recv", *options, "--count", 1)
    run_command("recv", *options)
    assert "after 0 of --count 1" in run_main("recv", run.directory, *options, "--count", 1)
    assert read_files(tmp_path / "out") == select_contents("unacknowledged", "waiting", "empty")
    outputs = [run_command("recv", "--endpoint", "rover", "--reports") for _ in range(2)]
    assert [output.count("expired") for output in outputs] == [1, 0]

    assert run_command("extract", "--out", tmp_path / "rest").count("expired") == 1
    assert read_files(tmp_path / "rest") == select_contents("stranded")
    damage_payload(tmp_path / "run/nodes/rover", CONTENTS["stranded"][-100:])
    run_command("extract", "--out", tmp_path / "damaged", expected_status=1)
    assert read_files(tmp_path / "damaged") == {}
