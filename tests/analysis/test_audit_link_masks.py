"""The audit derives the links of client bundles and reports from their services."""

from dataclasses import replace

import pytest
from msgspec import structs

from lighttime.client import Client
from lighttime.ledger import schema
from lighttime.ledger.reader import open_ledger
from lighttime.plan.constants import ALL_LINK_TYPES
from lighttime.plan.model import Policy
from lighttime.scenario.resolve import build_run_config
from tests.support.audit_cases import LedgerEditor
from tests.support.live_run import make_chain_scenario, start_live_run
from tests.support.scenarios import make_flow, make_scenario


@pytest.mark.parametrize("has_policy", [True, False])
def test_report_is_barred_from_a_link_only_by_a_policy_for_its_service(has_policy):
    contacts = [("a", "b", 0, 100, 1e6, 1, 0, "x")]
    contacts += [("b", "a", 0, 900, 1e6, 1, 0, link_type) for link_type in ("x", "ka")]
    contacts += [("b", "c", 200, 300, 1e6, 1, 0, "x")]
    flow = make_flow("a", "c", count=1, lifetime=400)
    scenario = make_scenario(contacts, [flow], actual=contacts[:-1], end=1000)
    plan, flow = scenario.plan, scenario.plan.flows[0]
    source = structs.replace(flow.source, node=1, service=0)
    destination = structs.replace(flow.report_to, service=flow.report_to.service + (not has_policy))
    mask = 1 << plan.link_types.index("x")
    plan = replace(plan, policies=[Policy(1, source, destination, mask)])
    editor = LedgerEditor(build_run_config(replace(scenario, plan=plan)))
    assert editor.audit_ledgers().violations == []
    is_report = editor.get_values(1, schema.QUEUE, "stream") > 0
    masks = editor.get_values(1, schema.QUEUE, "link_mask")[is_report]
    assert set(masks.tolist()) == {mask if has_policy else ALL_LINK_TYPES}
    editor.add_to_fields(1, schema.QUEUE, is_report, link_mask=mask - masks)
    checks = [violation.check for violation in editor.audit_ledgers().violations]
    assert checks == ([] if has_policy else ["priority.mislabeled"])


def test_source_records_the_services_of_a_client_bundle_between_a_policys_nodes(tmp_path):
    scenario = make_chain_scenario(flows=[make_flow("rover", "earth", count=1)])
    flow = scenario.plan.flows[0]
    plan = replace(scenario.plan, policies=[Policy(1, flow.source, flow.destination, 1)])
    with start_live_run(tmp_path, replace(scenario, plan=plan)) as run:
        with Client(run.directory) as client:
            for service in (flow.destination.service, 7):
                source, destination = f"rover:{flow.source.service}", f"earth:{service}"
                client.submit(source, destination, bytes(3_000_000), priority="expedited")
                client.open_receiver(destination).receive()
            client.submit("earth", "rover", b"")
        run.stop()
    records = open_ledger(run.directory / "ledger").read_records(schema.SERVICES)
    assert records.select("first", "source_service", "destination_service").rows() == [
        (0, flow.source.service, flow.destination.service),
        (1, flow.source.service, 7),
    ]
