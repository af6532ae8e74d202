import errno
import re
import shutil
from pathlib import Path

import pytest

from tests.support.commands import capture_command

EXAMPLE = Path(__file__).parents[2] / "examples" / "relay"


@pytest.fixture
def run_command(tmp_path, monkeypatch, capsys):
    """Run a command in a copy of the example; assert its exit status and return its output."""
    shutil.copytree(EXAMPLE, tmp_path, dirs_exist_ok=True)
    monkeypatch.chdir(tmp_path)

    def run(command, expected_status=0):
        status, output = capture_command(capsys, *command.split())
        assert status == expected_status, output
        return output

    return run


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def replace_text(name, pattern, replacement):
    Path(name).write_text(re.sub(pattern, replacement, Path(name).read_text(), flags=re.MULTILINE))


def test_check_shows_the_bound_and_resources_of_the_example(run_command):
    output = run_command("check .")
    assert "at most 92.2 MB of 92.2 MB" in output
    assert re.search(r"Proved limit: +rover->orbiter.*\nReplay: +92.2 MB delivered", output)
    assert re.search(r"\nDisk needed.*\nMemory needed", output)
    assert "warnings: 0" in output


def test_check_warns_of_traffic_above_the_bound(run_command):
    replace_text("scenario.toml", '"64 kB"', '"640 kB"')
    assert "cannot be delivered by any routing" in run_command("check .")


def test_check_claims_no_delivery_for_traffic_that_it_cannot_replay(run_command):
    assert re.search("Replay: +too large .* only an upper limit", run_command("check . --load 2"))


def test_check_warns_of_a_loss_that_the_bound_admits(run_command):
    """The relay's store holds the submission, but not its headroom as well."""
    rows = ["from,to,start,end,rate_bps,delay"]
    rows += [f"{ends},0,100,1e6,0" for ends in ("rover,relay", "relay,rover")]
    rows += [f"{ends},200,300,1e6,0" for ends in ("relay,earth", "earth,relay")]
    Path("plan.csv").write_text("\n".join(rows))
    Path("scenario.toml").write_text("""
        files.planned_contacts = "plan.csv"
        flows = [{source="rover", destination="earth", size="10 kB", interval="1s", count=10}]
        settings.nodes.relay.storage = "105 kB"
    """)
    output = run_command("check .")
    assert "at most 100 kB of 100 kB" in output
    assert re.search(r"Replay: +90 kB delivered", output)
    assert "warning: 10 kB does not arrive in a replay" in output


def test_lifetime_warning_describes_only_the_late_submissions(run_command):
    output = run_command("check . --set flows.science.lifetime=2h")
    assert float(re.search(r"'science'.* they need at least ([\d.]+) h", output)[1]) >= 2


def test_check_reports_errors_and_flow_warnings_together(run_command):
    replace_text("contacts.csv", "^earth,", "eart,")
    output = run_command("check . --set flows.science.lifetime=20min", expected_status=2)
    assert "error: contacts.csv:5: unknown node 'eart'; did you mean 'earth'?" in output
    assert re.search(r"toml:25: flow 'science': the lifetime of 20 min .* 500 of 500", output)
    assert "flow 'science': report-to node rover is unreachable from earth" in output
    assert "toml:35: flow 'commands': destination rover is unreachable from earth" in output


def test_check_applies_policies_to_reachability(run_command):
    replace_text("contacts.csv", "loss rate", "band")
    replace_text("contacts.csv", "^(rover.*)0.001", r"\1uhf")
    policy = '[[policies]]\nnode="orbiter"\nsource="rover"\ndestination="earth"\nlink_types=["uhf"]'
    replace_text("scenario.toml", r"\Z", policy)
    assert "earth is unreachable from rover under its policies" in run_command("check .")


@pytest.mark.parametrize("extension", ["csv", "ionrc", "rc", "json", "ccp"])
def test_init_writes_a_valid_scenario_for_a_converted_plan(run_command, extension):
    run_command(f"convert contacts.csv plan.{extension}")
    run_command(f"init plan.{extension} --out new")
    assert "warnings: 0" in run_command("check new")
    replace_text("new/scenario.toml", r"^# (?=\[|(?!actual)\w+ = )", "")
    assert "3 nodes, 12 contacts" in run_command("check new")


@pytest.mark.parametrize(
    "command", ["init contacts.csv", "convert . contacts.csv", "generate halcyon --days 1 --out ."]
)
def test_existing_files_are_not_replaced(run_command, tmp_path, command):
    assert "--force" in run_command(command, expected_status=2)
    assert read_files(tmp_path) == read_files(EXAMPLE)


@pytest.mark.parametrize("name", ["relay-overflow", "timer-storm", "short-contact"])
def test_failure_scenario_comes_with_naive_settings(run_command, name):
    run_command(f"generate {name} --scale 0.01 --out failure")
    options = "--settings failure/naive-settings.toml --duration 1h"
    assert "is valid" in run_command(f"check failure {options}")


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("halcion", "did you mean 'halcyon'"),
        ("halcyon --nodes 20", "--nodes does not apply"),
        ("stress --nodes 9", "--nodes must be from 10 to 10000"),
        ("halcyon --light-time 15", "--light-time must be from 4min to 22min"),
    ],
)
def test_invalid_generator_option_is_refused(run_command, arguments, expected):
    assert expected in run_command(f"generate {arguments} --out new", expected_status=2)


@pytest.mark.parametrize("command", ["convert . contacts.csv", "generate halcyon --days 1 --out ."])
def test_full_disk_leaves_the_old_files(run_command, tmp_path, monkeypatch, command):
    write_bytes = Path.write_bytes

    def fail_on_old_names(path, content):
        write_bytes(path, content[:10])
        if re.match(r"\.?(contacts|scenario)", path.name):
            raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(Path, "write_bytes", fail_on_old_names)
    assert "No space left" in run_command(f"{command} --force", expected_status=2)
    assert read_files(tmp_path) == read_files(EXAMPLE)


def test_init_records_the_plan_options(run_command):
    Path("plan.txt").write_text("a contact +0 +99 1 2 8000 1\na contact +0 +99 2 1 8000 1")
    run_command("init plan.txt --format dtnsim --delay 7s --out new")
    run_command("convert new plan.csv")
    assert "1,2,0.000,99.000,64000,7.000" in Path("plan.csv").read_text()


@pytest.mark.parametrize(("lifetime", "warning_count"), [(150, 1), (900, 0)])
def test_check_counts_the_airtime_of_every_hop(run_command, lifetime, warning_count):
    rows = "".join(f"{hop},0,90000,80,1\n" for hop in ("a,b", "b,a", "b,c", "c,b"))
    Path("contacts.csv").write_text(f"from,to,start,end,rate_bps,delay\n{rows}")
    flow = f'{{source = "a", destination = "c", size = 900, count = 1, lifetime = {lifetime}}}'
    Path("scenario.toml").write_text(f'files.planned_contacts = "contacts.csv"\nflows = [{flow}]')
    assert run_command("check .").count("has a route, but does not arrive") == warning_count


@pytest.mark.parametrize("command", ["check .", "run . --payload virtual --in-process"])
def test_size_with_a_wrong_unit_is_refused(run_command, command):
    replace_text("scenario.toml", '"64 kB"', '"64 GB"')
    replace_text("scenario.toml", "^storage.*", "")
    output = run_command(command, expected_status=2)
    assert "scenario.toml:25: flow 'science': with a size of 64 GB" in output
