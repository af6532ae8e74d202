"""Corrects a diagnosis by what replays without the downtimes and the segment loss deliver."""

from dataclasses import replace
from functools import cached_property
from typing import Final

import numpy as np

from lighttime.analysis.explain.advice import Advice, format_bundle
from lighttime.analysis.explain.advisor import Advisor
from lighttime.analysis.explain.diagnosis import FailureClassifier
from lighttime.analysis.explain.failure import Diagnosis, Failure, UndeliveredBundle
from lighttime.analysis.explain.fault_replays import Fault, LossyHop, measure_fault_costs
from lighttime.analysis.explain.shortfalls import (
    Shortfall,
    ShortfallKind,
    compute_lost_bits,
    compute_volumes,
)
from lighttime.analysis.explain.undelivered import find_undelivered, select_bundle
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.formatting import join_names
from lighttime.analysis.metrics.outcomes import Cause
from lighttime.plan.units import format_count
from lighttime.scenario.run_config import Crash

# A downtime or segment loss has these symptoms too.
_SYMPTOMS: Final = (
    Failure.NO_CAPACITY,
    Failure.UNCONFIRMED,
    Failure.SHORT_CONTACT,
    Failure.RELAY_OVERFLOW,
)


def _get_lossy_hop(diagnosis: Diagnosis) -> LossyHop | None:
    if diagnosis.shortfall and diagnosis.shortfall.kind == ShortfallKind.SEGMENT_LOSS:
        return LossyHop(*diagnosis.shortfall.hop)
    is_loss = diagnosis.failure == Failure.SEGMENT_LOSS
    return LossyHop(diagnosis.node, diagnosis.peer) if is_loss else None


class ReplayClassifier(FailureClassifier):
    """Names a fault that was replayed within `replay_seconds` only for the bundles that it cost."""

    def __init__(self, run: FinishedRun, replay_seconds: float) -> None:
        super().__init__(run)
        self._costs = measure_fault_costs(run, replay_seconds)

    @cached_property
    def _faultless_classifier(self) -> FailureClassifier:
        assert self._costs.last_replay
        return FailureClassifier(self._costs.last_replay)

    def diagnose_bundle(self, bundle: UndeliveredBundle) -> Diagnosis:
        diagnosis = super().diagnose_bundle(bundle)
        if not self._is_replayed(bundle):
            return diagnosis
        names_fault = self._names_fault(diagnosis)
        if fault := self._costs.find_fault(bundle):
            is_symptom = diagnosis.failure in _SYMPTOMS and not (
                diagnosis.failure == Failure.SHORT_CONTACT and self._is_link_fault(diagnosis)
            )
            if names_fault or is_symptom:
                return self._diagnose_fault(bundle, fault, diagnosis)
        elif names_fault:
            replayed = self._diagnose_in_replay(bundle)
            # `diagnosis` names both causes if a larger relay would not help without the volume.
            needs_both = diagnosis.waiting_node >= 0 and replayed.failure == Failure.RELAY_OVERFLOW
            return diagnosis if needs_both else replayed
        return diagnosis

    def describe_failure(self, diagnosis: Diagnosis, bundle: UndeliveredBundle) -> Advice:
        if replayed := diagnosis.replayed_bundle:
            advice = Advisor(self._faultless_classifier).describe_failure(diagnosis, replayed)
            faults = join_names(map(self._format_fault, self._costs.submissions))
            origin = (
                f"This evidence is from a replay without {faults}, which does not deliver "
                f"{format_bundle(self.run.plan, replayed)}."
            )
            return replace(advice, evidence=[*advice.evidence, origin])
        advice = Advisor(self).describe_failure(diagnosis, bundle)
        is_tested = self._is_replayed(bundle) and self._names_fault(diagnosis)
        if not (is_tested and (fault := self._costs.find_fault(bundle))):
            return advice
        other_count = [*self._costs.submissions].index(fault)
        suffix = f", after {format_count(other_count, 'other fault')}" if other_count else ""
        result = (
            f"Tested: a replay delivers {format_bundle(self.run.plan, bundle)} once this fault is "
            f"removed{suffix}."
        )
        index = len(advice.evidence) - (diagnosis.full_relay >= 0)  # before a second cause
        return replace(
            advice, evidence=[*advice.evidence[:index], result, *advice.evidence[index:]]
        )

    def _format_fault(self, fault: Fault) -> str:
        if isinstance(fault, Crash):
            return f"the downtime of {self.run.get_name(fault.node)}"
        return f"the segment loss on {self.run.format_hop(*fault)}"

    def _is_replayed(self, bundle: UndeliveredBundle) -> bool:
        """Return whether replays decide the cause. A source's refusal in a downtime is certain."""
        is_flow = bundle.stream < len(self.run.plan.flows)
        return bool(self._costs.submissions) and is_flow and bundle.cause != Cause.SOURCE_DOWN

    def _names_fault(self, diagnosis: Diagnosis) -> bool:
        is_downtime = diagnosis.failure == Failure.NODE_DOWN
        return is_downtime or _get_lossy_hop(diagnosis) in self._costs.submissions

    def _diagnose_fault(
        self, bundle: UndeliveredBundle, fault: Fault, symptom: Diagnosis
    ) -> Diagnosis:
        is_overflow = symptom.failure == Failure.RELAY_OVERFLOW
        full_relay = symptom.node if is_overflow else symptom.full_relay
        if isinstance(fault, Crash):
            return Diagnosis(Failure.NODE_DOWN, fault.node, start=fault.time, full_relay=full_relay)
        if _get_lossy_hop(symptom) == fault:
            return symptom
        run = self.run
        end = min(bundle.expiry, run.end_time)
        planned_bits = compute_volumes(run, fault, 0, end)[0]
        fraction = compute_lost_bits(run, fault, 0, end) / max(1, planned_bits)
        shortfall = Shortfall(fraction, ShortfallKind.SEGMENT_LOSS, fault, 0, end)
        return Diagnosis(Failure.SHORTFALL, fault.node, shortfall=shortfall, full_relay=full_relay)

    def _diagnose_in_replay(self, bundle: UndeliveredBundle) -> Diagnosis:
        """Diagnose the nearest submission of the same stream that the last replay loses."""
        ranges = find_undelivered(self._faultless_classifier.run)
        ranges = ranges[ranges.stream == bundle.stream]
        indexes = np.clip(bundle.sequence - ranges.first, 0, ranges.count - 1)
        row = int(np.abs(ranges.first + indexes - bundle.sequence).argmin())
        replayed = select_bundle(ranges, row, int(indexes[row]))
        return replace(
            self._faultless_classifier.diagnose_bundle(replayed), replayed_bundle=replayed
        )
