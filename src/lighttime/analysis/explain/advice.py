"""The description of one failure, and the name that it uses for a bundle."""

from dataclasses import dataclass, field

from lighttime.analysis.audit.streams import format_stream
from lighttime.analysis.explain.failure import UndeliveredBundle
from lighttime.plan.model import Plan


@dataclass(frozen=True)
class Advice:
    title: str
    evidence: list[str]
    remedies: list[str] = field(default_factory=list)  # only those that no replay can test


def format_bundle(plan: Plan, bundle: UndeliveredBundle) -> str:
    return f"{format_stream(plan, bundle.stream)}:{bundle.sequence}"
