"""Checks a history against the promises. It reads no ledger, store or summary."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from verification.history_check import records
from verification.history_check.priority import Transit, find_overtaken_bundles
from verification.history_check.workload import (
    MAX_CONTENDED_REQUESTS,
    compute_digest,
    generate_payload,
)

ROUNDING_TOLERANCE_S = 1e-6  # plan times are floats
CLOCK_OFFSET_TOLERANCE_S = 0.05  # between the paced clocks of two hosts, in wall time
REFUSALS = ("StorageFullError", "DiskFullError", "NodeDownError", "No Resources")


class Violation(NamedTuple):
    promise: str
    detail: str


def _check_wall_time(
    promise: str,
    attempt: records.Attempted,
    event: records.Received | records.Reported,
    min_plan_latency: float,
) -> Iterator[Violation]:
    """Require `min_plan_latency`, scaled, between `attempt` and `event` on the clients' clock."""
    min_wall_latency = min_plan_latency / attempt.speed
    wall_latency = event.wall_time - attempt.wall_time
    if wall_latency < 0.99 * min_wall_latency - CLOCK_OFFSET_TOLERANCE_S:
        yield Violation(
            promise, f"{event} took {wall_latency} wall seconds, below {min_wall_latency}"
        )


class HistoryChecker:
    """With `allows_corruption`, a bundle may be declared corrupt, since it has no mirror."""

    def __init__(self, history: records.History, *, allows_corruption: bool = False) -> None:
        self._history = history
        self._allows_corruption = allows_corruption
        # By label:
        self._attempts = defaultdict(list)
        self._results = defaultdict(list)
        self._deliveries = defaultdict(list)  # (endpoint, event), without rereads
        self._receipts = {}  # the first
        self._extractions = defaultdict(list)
        self._extracted_reports = {}  # by bundle ID
        self._reports = defaultdict(list)  # (endpoint, event) by bundle ID, without rereads
        self._sequence_violations = []
        self._reread_count = 0
        for (_, endpoint), events in history.items():
            self._sequence_violations += self._index_events(endpoint, events)

    def list_unresolved(self) -> list[str]:
        """Return the IDs of accepted bundles that have neither a delivery nor a report."""
        return [
            receipt.bundle_id
            for label, receipt in self._receipts.items()
            if not (label in self._deliveries or label in self._extractions)
            and receipt.bundle_id not in self._reports
            and receipt.bundle_id not in self._extracted_reports
        ]

    def count_outcomes(self) -> dict[str, int]:
        results = [result for results in self._results.values() for result in results]
        return {
            "submissions": len(self._attempts),
            "accepted": len(self._receipts),
            "delivered": len(self._deliveries),
            "delivered_by_tcpcl": sum(
                isinstance(deliveries[0][1], records.Transferred)
                for deliveries in self._deliveries.values()
            ),
            "reported": len(self._reports),
            "reported_corrupt": sum(reports[0][1].is_corrupt for reports in self._reports.values()),
            "extracted": len(self._extractions),
            "extracted_reports": len(self._extracted_reports),
            **Counter(
                "delivered_despite_report"
                + ("" if report.may_be_forwarded else "_without_forwarding")
                for label in self._deliveries.keys() & self._receipts.keys()
                for _, report in self._reports.get(self._receipts[label].bundle_id, ())
            ),
            "second_receivers": sum(
                isinstance(event, records.Contended)
                for events in self._history.values()
                for event in events
            ),
            "rereads": self._reread_count,
            "duplicate_receipts": sum(getattr(result, "is_duplicate", 0) for result in results),
            "unanswered_attempts": sum(map(len, self._attempts.values())) - len(results),
            **Counter(result.error for result in results if isinstance(result, records.Failed)),
        }

    def find_violations(
        self, find_earliest_arrival: Callable[[str, str, float], float]
    ) -> Iterator[Violation]:
        yield from self._sequence_violations
        for bundle_id in self.list_unresolved():
            yield Violation("no-loss", f"{bundle_id} has neither a delivery nor a report")
        for label in self._results:
            yield from self._check_results(label)
        labels = defaultdict(set)  # by bundle ID
        for label, receipt in self._receipts.items():
            labels[receipt.bundle_id].add(label)
        for label, deliveries in self._deliveries.items():
            if len(deliveries) > 1:
                yield Violation("at-most-once", f"{label} was delivered as {deliveries}")
            if label not in self._receipts and not self._is_unanswered(label):
                yield Violation("only-accepted", f"{label} was delivered but not accepted")
                continue
            endpoint, delivery = deliveries[0]
            yield from self._check_content(endpoint, delivery)
            if isinstance(delivery, records.Received):
                labels[delivery.bundle_id].add(label)
                yield from self._check_times(delivery, find_earliest_arrival)
        for bundle_id, owners in labels.items():
            if len(owners) > 1:
                yield Violation("unique-id", f"{bundle_id} identifies {sorted(owners)}")
        yield from self._check_reports(labels)
        yield from self._check_extractions()

    def find_priority_violations(
        self, reordered_ids: Mapping[str, set[str]] | None = None
    ) -> Iterator[Violation]:
        """Valid only if each route has one path, on which no segment is lost.

        `reordered_ids` is the result of `find_reordered_bundles`.
        """
        reordered_ids = reordered_ids or {}
        transits: dict[str, Transit] = {}  # by bundle ID
        for label, receipt in self._receipts.items():
            attempt = self._attempts[label][0]
            _, delivery = self._deliveries.get(label, [("", None)])[0]
            if delivery and not isinstance(delivery, records.Received):  # it has no plan time
                continue
            expiry_time = receipt.creation_time + (attempt.lifetime or math.inf)
            end_time = delivery.delivery_time if delivery else expiry_time
            # At its expiry time, a bundle is handed over ahead of those that await a slow receiver.
            if attempt.priority == "bulk" and end_time >= expiry_time - ROUNDING_TOLERANCE_S:
                continue
            route = (attempt.source, attempt.destination)
            transit = Transit(receipt.creation_time, end_time, attempt.priority, label, route)
            transits[receipt.bundle_id] = transit
        bulk_transits = {key: item for key, item in transits.items() if item.priority == "bulk"}
        groups = [[*bulk_transits.values()]]
        for bundle_id, transit in transits.items():
            if transit.priority == "expedited" and bundle_id in reordered_ids:
                bulk_ids = bulk_transits.keys() - reordered_ids[bundle_id]
                groups.append([transit, *map(bulk_transits.get, bulk_ids)])
            elif transit.priority == "expedited":
                groups[0].append(transit)
        for group in groups:
            for expedited, bulk in find_overtaken_bundles(group):
                yield Violation("priority", f"{expedited} was overtaken by {bulk}")

    def _index_events(self, endpoint: str, events: list[records.Event]) -> Iterator[Violation]:
        """Index one client's `events`, and check what depends on their order."""
        items = {}
        transferred_labels, repeatable_labels = set(), set()
        last_number = requested_number = confirmed_number = 0
        for event in events:
            match event:
                case records.Attempted():
                    self._attempts[event.label].append(event)
                case records.Accepted() | records.Failed():
                    self._results[event.label].append(event)
                    if isinstance(event, records.Accepted):
                        self._receipts.setdefault(event.label, event)
                case records.KeyReused() if event.result != "KeyConflictError":
                    yield Violation("idempotency", f"expected KeyConflictError: {event}")
                case records.Contended() if event.success_count >= MAX_CONTENDED_REQUESTS:
                    yield Violation("exclusivity", f"{endpoint} served two receivers: {event}")
                case records.Interrupted() if event.error.startswith("RolledBackError"):
                    yield Violation("witness", f"{endpoint} was told of a rollback: {event}")
                case records.Saved():
                    self._deliveries[event.label].append((endpoint, event))
                case records.Extracted():
                    self._extractions[event.label].append(event)
                case records.ExtractedReport():
                    self._extracted_reports[event.bundle_id] = event
                case records.SessionOpened():
                    repeatable_labels = set(transferred_labels)
                # A session may start with bundles whose acknowledgement the node has not recorded.
                case records.Transferred() if event.label in repeatable_labels:
                    repeatable_labels.remove(event.label)
                    self._reread_count += 1
                    if (endpoint, event) not in self._deliveries[event.label]:
                        yield Violation("integrity", f"{endpoint}: a repeat differs: {event}")
                case records.Transferred():
                    repeatable_labels.clear()
                    transferred_labels.add(event.label)
                    self._deliveries[event.label].append((endpoint, event))
                case records.Acknowledging():
                    requested_number = max(requested_number, event.number)
                case records.Acknowledged():
                    confirmed_number = max(confirmed_number, event.number)
                case records.Opened():
                    if not confirmed_number <= event.acknowledged_number <= requested_number:
                        expected = f"expected {confirmed_number} to {requested_number}"
                        yield Violation("acknowledgement", f"{endpoint}: {event}, {expected}")
                    last_number = confirmed_number = event.acknowledged_number
                case records.Received() | records.Reported():
                    # An unanswered acknowledgement may take effect after the next `Opened`.
                    if not last_number < event.number <= max(last_number, requested_number) + 1:
                        yield Violation("numbering", f"{endpoint}: {event} after {last_number}")
                    last_number = event.number
                    if first := items.get(event.number):
                        self._reread_count += 1
                        if not self._is_valid_reread(first, event):
                            yield Violation("numbering", f"{endpoint}: {first} became {event}")
                    elif isinstance(event, records.Received):
                        self._deliveries[event.label].append((endpoint, event))
                    else:
                        self._reports[event.bundle_id].append((endpoint, event))
                    items.setdefault(event.number, event)

    def _is_valid_reread(self, first: records.Event, event: records.Event) -> bool:
        """A payload without a mirror may be declared corrupt after its `first` read."""
        if self._allows_corruption and isinstance(event, records.Received) and event.is_corrupt:
            return (event.bundle_id, event.digest) == (first.bundle_id, compute_digest(b""))
        return replace(event, wall_time=first.wall_time) == first

    def _is_unanswered(self, label: str) -> bool:
        return len(self._attempts.get(label, ())) > len(self._results.get(label, ()))

    def _check_results(self, label: str) -> Iterator[Violation]:
        receipt = None
        for result in self._results[label]:
            if receipt and result != replace(receipt, is_duplicate=True):
                yield Violation("idempotency", f"{receipt} was followed by {result}")
            elif isinstance(result, records.Accepted):
                receipt = result
            elif result.error not in REFUSALS:
                yield Violation("refusal", f"a valid submission ended with {result}")

    def _check_extractions(self) -> Iterator[Violation]:
        """A delivered bundle may be extracted too, from a node that awaited its custody signal."""
        for label, extractions in self._extractions.items():
            if len(extractions) > 1:
                yield Violation("at-most-once", f"{label} was extracted as {extractions}")
            if label in self._receipts or self._is_unanswered(label):
                yield from self._check_content(self._attempts[label][0].destination, extractions[0])
            else:
                yield Violation("only-accepted", f"{label} was extracted but not accepted")
        for label, receipt in self._receipts.items():
            if report := self._extracted_reports.get(receipt.bundle_id):
                can_expire = self._attempts[label][0].lifetime is not None
                if not (self._allows_corruption if report.is_corrupt else can_expire):
                    yield Violation("report", f"{report} has no cause")

    def _check_content(
        self,
        endpoint: str,
        delivery: records.Received | records.Saved | records.Transferred | records.Extracted,
    ) -> Iterator[Violation]:
        attempt = self._attempts[delivery.label][0]
        payload = bytearray(generate_payload(attempt))
        is_intact = endpoint == attempt.destination
        if isinstance(delivery, records.Received | records.Extracted):
            for start, end in delivery.missing_ranges:
                is_intact &= attempt.size - attempt.green_size <= start < end <= attempt.size
                payload[start:end] = bytes(end - start)
        if isinstance(delivery, records.Received):
            if is_corrupt := delivery.is_corrupt and self._allows_corruption:
                payload.clear()
            receipt = self._receipts.get(delivery.label, delivery)
            is_intact &= delivery == replace(
                delivery,
                bundle_id=receipt.bundle_id,
                creation_time=receipt.creation_time,
                source=attempt.source,
                priority=attempt.priority,
                is_corrupt=is_corrupt,
            )
        if not is_intact or delivery.digest != compute_digest(payload):
            yield Violation("integrity", f"{attempt} arrived at {endpoint} as {delivery}")

    def _check_times(
        self, delivery: records.Received, find_earliest_arrival: Callable[[str, str, float], float]
    ) -> Iterator[Violation]:
        attempt = self._attempts[delivery.label][0]
        latency = delivery.delivery_time - delivery.creation_time
        if attempt.lifetime is not None and latency > attempt.lifetime + ROUNDING_TOLERANCE_S:
            yield Violation("lifetime", f"{delivery} exceeds lifetime {attempt.lifetime}")
        arrival = find_earliest_arrival(attempt.source, attempt.destination, delivery.creation_time)
        if delivery.delivery_time < arrival - ROUNDING_TOLERANCE_S:
            yield Violation("link", f"{delivery} precedes the earliest arrival, {arrival}")
        yield from _check_wall_time("link", attempt, delivery, arrival - delivery.creation_time)

    def _check_reports(self, labels: dict[str, set[str]]) -> Iterator[Violation]:
        # A submission without a key whose receipt was lost can expire under an unknown ID.
        unknown_counts = Counter(
            attempts[0].report_to
            for label, attempts in self._attempts.items()
            if label not in self._receipts
            and self._is_unanswered(label)
            and (attempts[0].lifetime or self._allows_corruption)
        )
        for bundle_id, reports in self._reports.items():
            endpoint, report = reports[0]
            label = min(labels.get(bundle_id, [""]))
            if len(reports) > 1:
                yield Violation("report", f"{bundle_id} was reported as {reports}")
            deliveries = self._deliveries.get(label, ())
            is_delivered = any(not getattr(event, "is_corrupt", False) for _, event in deliveries)
            if is_delivered and not report.may_be_delivered:
                yield Violation("report", f"{report} denies the delivery of {label}")
            if label not in self._receipts:
                unknown_counts[endpoint] -= 1
                if unknown_counts[endpoint] < 0:
                    yield Violation("only-accepted", f"{report} matches no accepted submission")
                continue
            attempt = self._attempts[label][0]
            age = report.expiry_time - self._receipts[label].creation_time
            is_expired = attempt.lifetime and age >= attempt.lifetime - ROUNDING_TOLERANCE_S
            has_cause = self._allows_corruption if report.is_corrupt else is_expired
            if endpoint != attempt.report_to or not has_cause:
                yield Violation("report", f"{endpoint} read {report} at age {age} of {attempt}")
            elif not report.is_corrupt:
                yield from _check_wall_time("report", attempt, report, attempt.lifetime)
