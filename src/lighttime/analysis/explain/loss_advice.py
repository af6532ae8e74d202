"""The evidence of segment loss on a hop, and the settings that lower its cost."""

from typing import Final

import numpy as np

from lighttime.analysis.explain.advice import Advice, format_bundle, format_lifetime_key
from lighttime.analysis.explain.diagnosis import Diagnosis, FailureClassifier, UndeliveredBundle
from lighttime.analysis.explain.losses import get_max_loss_rate, select_gap_reports
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.formatting import format_percent
from lighttime.emulator.loss import REFERENCE_SEGMENT_SIZE
from lighttime.ledger import schema
from lighttime.plan.units import describe_duration, format_duration, format_size

_TARGET_BLOCK_LOSS: Final = 0.05


def suggest_smaller_blocks(run: FinishedRun, node: int, peer: int) -> list[str]:
    """Suggest a block size that few losses affect, if the hop's blocks are over twice as large."""
    loss = get_max_loss_rate(run, node, peer)
    forwards = run.read_records(schema.FORWARD, node)
    forwards = forwards[forwards.peer == peer]
    if not 0 < loss < 1 or not len(forwards):
        return []
    segment_count = max(1, round(_TARGET_BLOCK_LOSS / loss))
    size = segment_count * REFERENCE_SEGMENT_SIZE
    if forwards.count @ forwards.length <= 2 * size * len(np.unique(forwards.session)):
        return []
    keys = f"hops.{run.format_hop(node, peer)}.block_size"
    if forwards.length.max() > size:  # a block takes at least one bundle
        keys += " and max_bundle_size"
    return [
        f"Lower {keys} to {format_size(size)}: "
        f"{format_percent(1 - (1 - loss) ** segment_count, 1)} of such blocks lose a segment."
    ]


def _suggest_repetition(run: FinishedRun, node: int, peer: int) -> list[str]:
    """Suggest a custody timeout that repeats each bundle once per contact of a one-way hop."""
    if run.run_config.settings.timers.policy == "fixed":
        return []
    rows = run.find_contacts(run.passes, (node, peer), 0, run.plan.end)
    if len(rows) < 2:
        return []
    timeout = format_duration(int((run.passes.end[rows] - run.passes.start[rows]).max()))
    return [
        f"Set timers.policy=fixed and hops.{run.format_hop(node, peer)}.custody_timeout to "
        f"{timeout}, so that later contacts repeat each bundle until it expires. That policy "
        "also needs a round_trip for every other hop."
    ]


def describe_segment_loss(
    classifier: FailureClassifier, diagnosis: Diagnosis, bundle: UndeliveredBundle
) -> Advice:
    run, node, peer = classifier.run, diagnosis.node, diagnosis.peer
    name, hop = run.get_name(node), run.format_hop(node, peer)
    title = f"Segment loss on {hop}"
    loss = f"The block of {format_bundle(run.plan, bundle)} lost segments"
    remedies = suggest_smaller_blocks(run, node, peer)
    if not classifier.has_return_route(node, peer):
        evidence = [
            f"{loss}.",
            f"No planned route leads from {run.get_name(peer)} back to {name}, so {name} never "
            "learns what to repair.",
        ]
        remedies += _suggest_repetition(run, node, peer)
        remedies.append(f"Add contacts on {run.format_hop(peer, node)} for LTP reports.")
        return Advice(title, evidence, remedies)
    reports = select_gap_reports(run, node, peer)
    evidence = [
        f"{loss}, and LTP did not repair it in time.",
        "Each repair waits for a report, which took "
        f"{describe_duration(float(np.median(reports.round_trip)))} (median), and then for "
        "contact time."
        if len(reports)
        else f"No report of missing segments reached {name}.",
    ]
    remedies.append(f"Lower the loss rate of {hop}, or add contact time in both directions.")
    if run.find_contacts(run.passes, (node, peer), bundle.deadline, run.plan.end):
        remedies.append(
            f"Or raise {format_lifetime_key(run.plan, bundle)} to allow more repairs; "
            "`lighttime tune` finds the value."
        )
    else:
        evidence.append("The plan has no later contact on this hop.")
    return Advice(title, evidence, remedies)
