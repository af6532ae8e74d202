"""The description of one failure, and the name that it uses for a bundle."""

from dataclasses import dataclass, field
from typing import Final

from lighttime.analysis.audit.streams import format_stream
from lighttime.analysis.explain.failure import MissedBundle
from lighttime.plan.model import Plan

FACTS_PREFIX: Final = "Facts only: "  # of the title of a description that states no cause


@dataclass(frozen=True)
class Advice:
    title: str
    evidence: list[str]
    remedies: list[str] = field(default_factory=list)  # only those that change no scenario

    def format_heading(self) -> str:
        return self.title if self.title.startswith(FACTS_PREFIX) else f"Cause: {self.title}"


def format_bundle(plan: Plan, bundle: MissedBundle) -> str:
    return f"{format_stream(plan, bundle.stream)}:{bundle.sequence}"
