"""The keys of `scenario.toml` and of the CCSDS JSON files."""

from dataclasses import dataclass
from typing import Annotated, Any, Final, Generic, Literal

import msgspec
from msgspec import Meta

from lighttime.plan.constants import UNLIMITED
from lighttime.plan.document import Document, KeyPath, StructT
from lighttime.plan.model import LinkType
from lighttime.plan.settings import Duration, PositiveCount, PositiveDuration, Size
from lighttime.scenario.formats.times import MAX_PLAN_TIME

SCENARIO_FILE_NAME: Final = "scenario.toml"
SUBMISSIONS_FILE_NAME: Final = "submissions.csv"
BACKLOG_FILE_NAME: Final = "backlog.csv"
CANDIDATES_FILE_NAME: Final = "candidate_passes.csv"
ADDED_CONTACTS_FILE_NAME: Final = "added_contacts.csv"
MAX_RATE: Final = 10**12
MAX_IPN_NUMBER: Final = (1 << 63) - 1
MAX_SEED: Final = (1 << 63) - 1

Probability = Annotated[float, Meta(ge=0, le=1, extra={"unit": "probability"})]
PlanTime = Annotated[int, Meta(ge=0, le=MAX_PLAN_TIME, extra={"unit": "duration"})]
Rate = Annotated[int, Meta(gt=0, le=MAX_RATE, extra={"unit": "rate"})]
NodeReference = str | int


class FilesTable(msgspec.Struct):
    planned_contacts: str
    actual_contacts: str | None = None
    nodes: str | None = None
    traffic: str | None = None
    policy: str | None = None
    settings: str | None = None
    error_model: str | None = None
    submissions: str | None = None
    keep_empty_flows: bool = False  # a submission after the plan's end still declares its flow
    backlog: str | None = None
    candidate_passes: str | None = None
    format: str | None = None
    rate: Rate | None = None
    delay: PlanTime | None = None
    columns: dict[str, str] = {}
    two_way: bool = False
    reverse_rate: Rate | None = None
    time_reference: list[NodeReference] | NodeReference | None = None
    actual_coverage: Literal["complete", "listed_links"] | None = None


CCSDS_FILES: Final = FilesTable(
    "planned_contacts.csv", "actual_contacts.csv", "nodes.json", "traffic.json", "policy.json"
)


class NodeTable(msgspec.Struct):
    name: str
    id: NodeReference | None = None
    storage: Size = UNLIMITED
    description: str | None = None
    transit: bool = True
    antennas: PositiveCount | dict[str, PositiveCount] | None = None
    receivers_per_antenna: PositiveCount = 1
    site: str | None = None


class FlowTable(msgspec.Struct, kw_only=True):
    name: str | None = None
    description: str | None = None
    source: NodeReference
    destination: NodeReference
    size: Size
    interval: PositiveDuration | None = None
    count: PositiveCount | None = None
    start: PlanTime = 0
    end: Duration | None = None
    lifetime: PositiveDuration | None = None
    deadline: PositiveDuration | None = None
    priority: Literal["bulk", "normal", "expedited"] = "normal"
    report_to: NodeReference | None = None
    green_size: Annotated[int, Meta(ge=0, extra={"unit": "size"})] = 0
    retry: bool = False


class PolicyTable(msgspec.Struct):
    node: NodeReference
    source: NodeReference
    destination: NodeReference
    link_types: list[str]
    description: str | None = None


class FaultTable(msgspec.Struct):
    kind: Literal["crash", "outage", "lost", "late", "cut_short", "interrupted", "change"]
    node: NodeReference | None = None
    link: list[str] | str | None = None
    link_type: str | None = None
    at: PlanTime | None = None
    start: PlanTime | None = None
    end: PlanTime | None = None
    duration: PlanTime | None = None
    announced: bool | None = None
    rate: Rate | None = None
    delay: PlanTime | None = None
    loss: Probability | None = None
    burst: Annotated[int, Meta(gt=0, le=10**9)] | None = None


class PlanUpdateTable(msgspec.Struct):
    at: PlanTime
    planned_contacts: str
    nodes: Annotated[list[NodeReference], Meta(min_length=1)] | None = None


class CancellationTable(msgspec.Struct):
    link: str
    link_type: str | None = None
    start: PlanTime | None = None
    end: PlanTime | None = None


class ProductTable(msgspec.Struct):
    name: str | None = None  # may contain `*`, as may `flow`
    flow: str | None = None
    priority: Literal["bulk", "normal", "expedited"] | None = None
    drop: bool = False


class ChangeTable(msgspec.Struct, kw_only=True):
    add_contacts: str | None = None
    settings: Any = None
    cancel: list[Any] = []
    faults: list[Any] = []
    products: list[Any] = []


class RequestFilesTable(msgspec.Struct):
    """The keys of `FilesTable` with which a further command reads its plan files."""

    rate: Rate | None = None
    delay: PlanTime | None = None
    columns: list[str] = []  # "COLUMN=TITLE"
    two_way: bool = False
    reverse_rate: Rate | None = None
    first_day: int | None = None
    format: str | None = None
    extension: str = ""  # of the files that have `format`


class BranchTable(ChangeTable):
    at: PlanTime
    past_seed: Annotated[int, Meta(ge=0, le=MAX_SEED)] | None = None
    request_time_reference: list[NodeReference] = []
    request_files: RequestFilesTable | None = None
    steps: list[Any] = []  # of `ChangeTable`: further changes at the same time, in their order


class ErrorModelFile(msgspec.Struct):
    error_model: Any


class ScenarioTable(msgspec.Struct, kw_only=True):
    """The top level. Tables typed `Any` are converted separately, to report all problems."""

    format_version: Literal[1] | None = None
    name: str | None = None
    seed: Annotated[int, Meta(ge=0, le=MAX_SEED)] = 0
    epoch: Any = None
    start: Any = None
    end: Any = None
    acquisition_time: PlanTime = 0
    linear_delays: bool = False
    files: FilesTable
    link_types: dict[str, LinkType] = {}
    error_model: Any = None
    settings: Any = None
    nodes: list[Any] = []
    flows: list[Any] = []
    policies: list[Any] = []
    faults: list[Any] = []
    plan_updates: list[Any] = []
    changes: list[Any] = []
    branch: Any = None


# CCSDS JSON keys whose names differ from those of the equivalent TOML tables.
CCSDS_KEYS: Final[dict[type[msgspec.Struct], dict[str, str]]] = {
    NodeTable: {
        "name": "node_label",
        "description": "node_name",
        "id": "node_id",
        "storage": "storage_bytes",
    },
    FlowTable: {
        "description": "info",
        "source": "src",
        "destination": "dst",
        "size": "adu_size",
        "start": "start_time",
        "end": "end_time",
        "lifetime": "ttl",
    },
    PolicyTable: {
        "description": "info",
        "node": "policy_target",
        "source": "src",
        "destination": "dst",
        "link_types": "link_restrictions",
    },
}


@dataclass(frozen=True)
class Entry(Generic[StructT]):
    """A converted table with its position in a file."""

    table: StructT
    document: Document
    key_path: KeyPath
    key_names: dict[str, str]
    is_complete: bool = True  # False if a key was reported as invalid, and is absent from `table`

    def locate_key(self, key: str = "") -> str:
        return self.document.locate((*self.key_path, self.key_names.get(key, key)))

    def report_problem(self, key: str, message: str) -> None:
        self.document.problems.append(f"{self.locate_key(key)}: {message}")
