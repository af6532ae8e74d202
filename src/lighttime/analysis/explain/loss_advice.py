"""The evidence of segment loss on a hop."""

import numpy as np

from lighttime.analysis.explain.advice import Advice, format_bundle
from lighttime.analysis.explain.diagnosis import FailureClassifier
from lighttime.analysis.explain.failure import Diagnosis, UndeliveredBundle
from lighttime.analysis.explain.losses import select_gap_reports
from lighttime.plan.units import describe_duration


def describe_segment_loss(
    classifier: FailureClassifier, diagnosis: Diagnosis, bundle: UndeliveredBundle
) -> Advice:
    run, node, peer = classifier.run, diagnosis.node, diagnosis.peer
    name, hop = run.get_name(node), run.format_hop(node, peer)
    title = f"Segment loss on {hop}"
    loss = f"The block of {format_bundle(run.plan, bundle)} lost segments"
    if not classifier.routes.has_return_route(node, peer):
        evidence = [
            f"{loss}.",
            f"No planned route leads from {run.get_name(peer)} back to {name}, so {name} never "
            "learns what to repair.",
        ]
        remedy = f"Add contacts on {run.format_hop(peer, node)} for LTP reports."
        return Advice(title, evidence, [remedy])
    reports = select_gap_reports(run, node, peer)
    evidence = [
        f"{loss}, and LTP did not repair it in time.",
        "Each repair waits for a report, which took "
        f"{describe_duration(float(np.median(reports.round_trip)))} (median), and then for "
        "contact time."
        if len(reports)
        else f"No report of missing segments reached {name}.",
    ]
    if not run.find_contacts(run.passes, (node, peer), bundle.expiry, run.plan.end):
        evidence.append("The plan has no later contact on this hop.")
    return Advice(title, evidence)
