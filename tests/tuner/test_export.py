"""The constraints that ION 4.2.0 and HDTN put on their files; see docs/exports.md."""

import csv
import json
import re
import subprocess
import tomllib
from dataclasses import replace
from pathlib import Path

import pytest
from msgspec import structs

from lighttime.plan.constants import BULK, EXPEDITED
from lighttime.plan.errors import InputError
from lighttime.plan.settings_file import load_settings
from lighttime.tuner.export.hdtn import export_hdtn
from lighttime.tuner.export.ion import export_ion
from lighttime.tuner.export.model import ExportModel
from lighttime.tuner.result import TuningOptions
from lighttime.tuner.tuning import tune_scenario
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

CONTACTS = [
    *make_bidirectional_contacts("a", "relay", 0, 900, 1e6, 1, 0.01),
    *make_bidirectional_contacts("relay", "b", 0, 900, 1e6, 10),
]
FLOWS = [
    make_flow("a", "b", size=100, lifetime=600, priority=BULK),
    make_flow("b", "a", size=100, priority=EXPEDITED),
]
BOUND_PORT_PATTERN = r'"\w*[Bb]ound\w*Port\w*": (\d+)'
SETTINGS = ["ltp.max_sessions=10", "nodes.*.storage=3.56MB"]


def export_files(export, *assignments, contacts=CONTACTS, flows=FLOWS, has_epoch=False):
    plan = replace(make_scenario(contacts, flows).plan, has_epoch=has_epoch)
    return export(ExportModel(plan, load_settings(None, [*SETTINGS, *assignments]))).files


def read_manual_commands(target):
    """Return the manual's scripts that start the nodes of `target`, receive and send."""
    text = (Path(__file__).parents[2] / "docs" / "exports.md").read_text()
    section = text.split(f"\n## {target.upper()}\n")[1].split("\n## ")[0]
    return re.findall(r"```sh\n(.*?)```", section, re.DOTALL)


def read_overlay(files):
    """Return the files that `links` runs, and the hop and target port of each listening port."""
    overlay = files | {name[6:]: text for name, text in files.items() if name.startswith("links/")}
    return overlay, {
        port["listen_port"]: (port["source"], port["destination"], port["target_port"])
        for port in tomllib.loads(overlay["ports.toml"])["ports"]
    }


def read_ion_config(files, number):
    return dict(line.split() for line in files[f"node{number}/node{number}.ionconfig"].splitlines())


def read_flows(files):
    return list(csv.DictReader(files["flows.csv"].splitlines()))


def read_ducts(files, number, kind):
    return json.loads(files[f"node{number}.json"])[f"{kind}sConfig"][f"{kind}Vector"]


def test_ion_span_carries_the_settings_without_custody():
    assignments = ["ltp.block_size=50kB", "hops.relay->b.margin=9s", "ltp.max_retries=1"]
    assignments.append("hops.b->relay.max_sessions=4")
    commands = export_files(export_ion, *assignments)["node2/node2.rc"].splitlines()
    assert "a span 3 20 8 1400 50000 30 'udplso 127.0.0.1:11115' 18" in commands
    assert {"m ownqtime 3", "m maxseglossrate 0.99", "m span 3 maxretries 3"} <= set(commands)
    assert "m maxrepairrounds 256" in commands
    assert "m screening n" in commands
    assert not re.search("custody|cbr", str(commands))


def test_ion_nodes_can_share_a_machine():
    configs = [read_ion_config(export_files(export_ion), number) for number in (1, 2, 3)]
    keys = [config[name] for config in configs for name in ("wmKey", "sdrWmKey", "sdrName")]
    assert len(set(keys)) == 9
    assert {int(config[name]) % 16 for config in configs for name in ("wmSize", "sdrWmSize")} == {0}


def test_ion_transaction_memory_fits_the_largest_block_at_both_ends():
    files = export_files(export_ion, "hops.relay->b.block_size=140MB")
    sizes = [int(read_ion_config(files, number)["sdrWmSize"]) for number in (1, 2, 3)]
    assert [size > 200_000_000 for size in sizes] == [False, True, True]


def test_ion_gets_one_contact_per_pass_unless_its_rate_or_range_changes():
    rows = [(0, 10, 8000, 1.1), (10, 20, 8000, 1.2), (20, 30, 8000, 2), (30, 40, 16000, 2)]
    contacts = [("a", "b", *row) for row in [*rows, (41, 50, 16000, 2)]]
    files = export_files(export_ion, contacts=[*contacts, ("b", "a", 50, 60, 16000, 2)])
    windows = re.findall(r"a contact (\S+ \S+)", files["contacts.ionrc"])
    assert windows == ["+0 +20", "+20 +30", "+30 +40", "+41 +50", "+50 +60"]


def test_contact_plans_keep_the_epoch():
    assert "\n@ 2030/01/01-00:00:00\n" in export_files(export_ion, has_epoch=True)["contacts.ionrc"]
    assert export_files(export_ion)["contacts.ionrc"].startswith("@ +0\n")
    plan = json.loads(export_files(export_hdtn, has_epoch=True)["contacts-unix.json"])
    assert plan["contacts"][0]["startTime"] == 1_893_456_000


def test_hdtn_ducts_of_one_hop_match():
    files = export_files(export_hdtn, "timers.round_trip=40s")
    outduct, induct = read_ducts(files, 2, "outduct")[1], read_ducts(files, 3, "induct")[0]
    assert outduct["remotePort"] == induct["boundPort"]
    assert outduct["ltpSenderBoundPort"] == induct["ltpRemoteUdpPort"]
    assert (outduct["oneWayLightTimeMs"], outduct["oneWayMarginTimeMs"]) == (10_000, 12_000)
    assert outduct["maxNumberOfBundlesInPipeline"] == 20
    assert outduct["ltpSenderPingSecondsOrZeroToDisable"] > 0


def test_hdtn_does_not_ping_a_neighbor_that_cannot_answer():
    files = export_files(export_hdtn, contacts=[("a", "b", 0, 900)])
    assert read_ducts(files, 1, "outduct")[0]["ltpSenderPingSecondsOrZeroToDisable"] == 0


def test_hdtn_nodes_and_applications_can_share_a_machine():
    files = export_files(export_hdtn)
    texts = [text for name, text in files.items() if not name.startswith("links/")]
    ports = re.findall(BOUND_PORT_PATTERN, "".join(texts))
    assert len(ports) == len(set(ports)) == 20
    (sender,) = json.loads(files["send1.json"])["outductVector"]
    assert sender["remotePort"] == read_ducts(files, 1, "induct")[-1]["boundPort"]


def test_each_hdtn_service_has_its_own_receiver():
    files = export_files(export_hdtn, flows=[make_flow("a", "b"), make_flow("a", "b")])
    ports = {duct["nextHopNodeId"]: duct["remotePort"] for duct in read_ducts(files, 3, "outduct")}
    contacts = json.loads(files["contacts.json"])["contacts"]
    rows = read_flows(files)
    assert [row["destination"] for row in rows] == ["ipn:1003.1", "ipn:2003.2"]
    assert [row["receive_config"] for row in rows] == ["receive3.json", "receive3-2.json"]
    for number, row in zip((1003, 2003), rows, strict=True):
        (receiver,) = json.loads(files[row["receive_config"]])["inductVector"]
        assert receiver["boundPort"] == ports[number]
        assert (3, number) in [(contact["source"], contact["dest"]) for contact in contacts]


def test_hdtn_sender_accepts_its_pipeline_with_small_bundles():
    files = export_files(export_hdtn, "max_bundle_size=20kB")
    (sender,) = json.loads(files["send1.json"])["outductVector"]
    assert sender["maxSumOfBundleBytesInPipeline"] >= 2 * 10**7


def test_only_hdtn_flows_share_the_longest_lifetime():
    for export, expected in (export_ion, ["600", "971"]), (export_hdtn, ["971", "971"]):
        assert [row["lifetime_s"] for row in read_flows(export_files(export))] == expected


def test_flows_have_the_bundle_size_that_fits_their_passes():
    contacts = make_bidirectional_contacts("a", "b", 0, 8, 800_000)
    flows = [make_flow("a", "b", size=900_000), make_flow("a", "b", size=1000)]
    rows = read_flows(export_files(export_ion, contacts=contacts, flows=flows))
    assert [row["max_bundle_size"] for row in rows] == ["100000", "1000000"]


def test_stores_hold_the_smallest_bundles_that_fit_the_budget():
    readings = make_flow("a", "b", size=100, count=10_000, interval=0.01)
    images = make_flow("a", "b", size=900_000, count=400)
    for flows in [readings], [readings, images]:
        storage = json.loads(export_files(export_hdtn, flows=flows)["node2.json"])["storageConfig"]
        assert storage["totalStorageCapacityBytes"] == 10_000 * 4096  # each is charged 356 B
        heap_words = read_ion_config(export_files(export_ion, flows=flows), 2)["heapWords"]
        assert 8 * int(heap_words) * 0.4 > 10_000 * 1560


def test_hdtn_store_stays_within_the_segments_that_it_can_address():
    budget = "nodes.*.storage=20TB"
    storage = json.loads(export_files(export_hdtn, budget)["node2.json"])["storageConfig"]
    assert storage["totalStorageCapacityBytes"] == (2**32 - 4) * 4096
    with pytest.raises(InputError, match="the store of a would exceed HDTN's limit"):
        export_files(export_hdtn, budget, flows=[make_flow("a", "b", size=10**12, count=30)])


def test_ion_overlay_sends_through_the_port_of_each_hop():
    files, ports = read_overlay(export_files(export_ion))
    spans = re.findall(r"udplso 127.0.0.1:(\d+)", files["node2/node2.rc"])
    assert [ports[int(port)] for port in spans] == [("relay", "a", 11113), ("relay", "b", 11115)]
    assert not ports.keys() & {11113, 11114, 11115}


def test_hdtn_overlay_sends_data_and_reports_through_opposite_hops():
    files, ports = read_overlay(export_files(export_hdtn))
    outduct, induct = read_ducts(files, 2, "outduct")[1], read_ducts(files, 3, "induct")[0]
    assert ports[outduct["remotePort"]] == ("relay", "b", induct["boundPort"])
    assert ports[induct["ltpRemoteUdpPort"]] == ("b", "relay", outduct["ltpSenderBoundPort"])
    bound_ports = re.findall(BOUND_PORT_PATTERN, "".join(files.values()))
    assert not ports.keys() & set(map(int, bound_ports))


def test_start_scripts_parse_and_use_the_applications_as_the_manual_does():
    for target, export in ("ion", export_ion), ("hdtn", export_hdtn):
        script = export_files(export)["links/start.sh"]
        subprocess.run(["bash", "-n"], input=script, text=True, check=True)
        for command in read_manual_commands(target)[1:]:
            assert " ".join(command.rstrip("&\n").split()) in " ".join(script.split())


def test_tuner_writes_the_files_that_the_manual_names(tmp_path):
    for target, plan_name in ("ion", "contacts.ionrc"), ("hdtn", "contacts.json"):
        options = TuningOptions(target=target, is_plan_only=True)
        tune_scenario(make_scenario(CONTACTS, FLOWS), tmp_path / target, options)
        directory = tmp_path / target / target
        node_script, *flow_scripts = read_manual_commands(target)
        row = read_flows({"flows.csv": (directory / "flows.csv").read_text()})[0]
        variables = set(re.findall(r"\${?([a-z_]+)", "".join(flow_scripts)))
        assert len(variables - row.keys()) == 1  # the path of the data to send
        assert plan_name in node_script
        names = [value for key, value in row.items() if key.endswith(("_config", "_directory"))]
        assert [(directory / name).exists() for name in (plan_name, *names)] == [True] * 3
        assert "- Lifetimes" in (tmp_path / target / "report.txt").read_text()


def test_hdtn_node_with_a_choice_reroutes_after_each_pass():
    contacts = [
        *make_bidirectional_contacts("a", "relay", 0, 200),
        *make_bidirectional_contacts("relay", "b", 20, 70),
    ]
    files = export_files(export_hdtn, contacts=contacts)
    rows = json.loads(files["contacts.json"])["contacts"]
    (duct,) = [item for item in read_ducts(files, 2, "outduct") if item["name"] == "rerouting"]
    events = [
        (row["source"], row["startTime"]) for row in rows if row["dest"] == duct["nextHopNodeId"]
    ]
    assert events == [(2, 71), (2, 201)]


def test_hdtn_application_avoids_the_echo_service():
    plan = make_scenario(CONTACTS, FLOWS[:1]).plan
    destination = structs.replace(plan.flows[0].destination, service=2047)
    plan = replace(plan, flows=[structs.replace(plan.flows[0], destination=destination)])
    files = export_hdtn(ExportModel(plan, load_settings(None, SETTINGS))).files
    (row,) = read_flows(files)
    assert row["destination"] == "ipn:1003.2046"
    assert row["receive_config"] in files
