"""Node declarations, and references to nodes and endpoints by name or ipn number."""

import itertools
import re
import unicodedata
from typing import Final

from lighttime.ledger.schema import STREAM_NODE_BITS
from lighttime.plan.document import NameSuggester
from lighttime.plan.errors import InputError
from lighttime.plan.model import Endpoint, Node
from lighttime.scenario.schema import MAX_IPN_NUMBER, Entry, NodeReference, NodeTable

DEFAULT_SERVICE: Final = 1
MAX_SERVICE: Final = (1 << 32) - 1
MAX_CLIENT_SERVICE: Final = 999_999_999  # the mailboxes of external nodes have the higher ones
_LOCAL_NODE: Final = (1 << 32) - 1  # "ipn:!" in RFC 9758
MAX_NODE_COUNT: Final = 1 << STREAM_NODE_BITS
# A name is used as a directory name and in "SOURCE->DESTINATION" keys.
_NODE_NAME: Final = re.compile(r"\w([\w .()+-]{0,61}[\w)])?")


def _normalize_name(reference: NodeReference) -> str:
    return unicodedata.normalize("NFKC", str(reference)).strip()


def parse_node_number(reference: NodeReference) -> int | None:
    """Return the node number in "7", "7.0", "ALLOCATOR.7", "ipn:7" or an ipn URI, or None."""
    text = str(reference).strip().lower().replace("ipn:!", f"ipn:{_LOCAL_NODE}")
    if match := re.fullmatch(r"ipn:([0-9.]+?)(?:\.[0-9]+)?", text):
        text = match[1]
    else:  # a whole number that was saved as a float
        text = re.sub(r"^([0-9]+)\.0+$", r"\1", text)
    if not (match := re.fullmatch(r"(?:([0-9]{1,10})\.)?([0-9]{1,19})", text)):
        return None
    if match[1] and int(match[2]) >> 32:
        return None
    number = (int(match[1] or 0) << 32) + int(match[2])
    return number if 0 < number <= MAX_IPN_NUMBER else None


def format_node_number(number: int) -> str:
    """Return "NODE" or "ALLOCATOR.NODE". "7.0" would be read as node 7, so node 0 has no dot."""
    allocator, node = divmod(number, 1 << 32)
    return f"{allocator}.{node}" if allocator and node else str(number)


def format_ipn_uri(number: int, service: int = 0) -> str:
    return f"ipn:{format_node_number(number)}.{service}"


def assign_node_numbers(references: list[NodeReference]) -> list[int]:
    """Return the number in each reference, or else the smallest unused one."""
    numbers = [parse_node_number(reference) for reference in references]
    used_numbers = set(numbers)
    unused_numbers = (number for number in itertools.count(1) if number not in used_numbers)
    return [number or next(unused_numbers) for number in numbers]


def build_nodes(entries: list[Entry[NodeTable]]) -> list[Node]:
    if len(entries) > MAX_NODE_COUNT:
        entries[MAX_NODE_COUNT].report_problem(
            "", f"the node count {len(entries)} exceeds the limit of {MAX_NODE_COUNT}"
        )
    numbers = assign_node_numbers([entry.table.id or entry.table.name for entry in entries])
    nodes: dict[str, Node] = {}
    names_by_number: dict[int, str] = {}
    for entry, number in zip(entries, numbers, strict=True):
        name, node_id = _normalize_name(entry.table.name), entry.table.id
        if not _NODE_NAME.fullmatch(name):
            entry.report_problem(
                "name", f"node name {name!r} must be 1 to 63 letters, digits, spaces or _.()+-"
            )
        if node_id is not None and parse_node_number(node_id) is None:
            entry.report_problem("id", f"{node_id!r} is not a node ID such as 'ipn:10.0'")
        if number == _LOCAL_NODE:
            entry.report_problem(
                "id",
                f"node number {number} is LocalNode (ipn:!), whose bundles must not leave a node "
                "(RFC 9758); choose another number",
            )
        if name in nodes:
            entry.report_problem("name", f"duplicate node name {name!r}")
        elif names_by_number.setdefault(number, name) != name:
            entry.report_problem(
                "id", f"nodes {names_by_number[number]!r} and {name!r} share number {number}"
            )
        table = entry.table
        if table.receivers_per_antenna > 1 and not table.antennas:
            entry.report_problem("receivers_per_antenna", "receivers_per_antenna needs `antennas`")
        keys = {key: getattr(table, key) for key in ("antennas", "receivers_per_antenna", "site")}
        nodes.setdefault(name, Node(name, number, table.storage, table.transit, **keys))
    return list(nodes.values())


class NodeResolver:
    """Resolves references to indexes into `nodes`; raises `InputError` for unknown ones."""

    def __init__(self, nodes: list[Node]) -> None:
        self._by_name = {node.name: index for index, node in enumerate(nodes)}
        self._by_number = {node.number: index for index, node in enumerate(nodes)}
        self._suggester = NameSuggester("node", self._by_name)
        self._endpoints: dict[tuple[str, int], Endpoint] = {}  # by the arguments that gave them

    def find_node(self, reference: NodeReference) -> int:
        name = _normalize_name(reference)
        if name in self._by_name:
            return self._by_name[name]
        if (number := parse_node_number(name)) is None:
            raise InputError(self._suggester.describe_name(name))
        if number not in self._by_number:
            raise InputError(f"unknown node {name!r}; no node has number {number}")
        return self._by_number[number]

    def find_endpoint(
        self, reference: NodeReference, max_service: int = MAX_CLIENT_SERVICE
    ) -> Endpoint:
        """Resolve an ipn URI, "NAME:SERVICE" or a node, which means service 1."""
        key = str(reference).strip(), max_service
        if key not in self._endpoints:
            self._endpoints[key] = self._parse_endpoint(*key)
        return self._endpoints[key]

    def _parse_endpoint(self, text: str, max_service: int) -> Endpoint:
        separator = r"\." if text.lower().startswith("ipn:") else ":"
        if match := re.fullmatch(rf"(.+){separator}([0-9]{{1,20}})", text):
            if int(match[2]) > max_service:
                raise InputError(f"the service number of {text!r} exceeds {max_service:,}")
            return Endpoint(self.find_node(text if separator != ":" else match[1]), int(match[2]))
        return Endpoint(self.find_node(text), DEFAULT_SERVICE)


def format_endpoint_uri(nodes: list[Node], endpoint: Endpoint) -> str:
    """Return the URI of RFC 9758, which has three numbers if the node has an allocator."""
    return format_ipn_uri(nodes[endpoint.node].number, endpoint.service)


def format_endpoint(nodes: list[Node], endpoint: Endpoint) -> str:
    """Return "ipn:NODE.SERVICE", in which NODE has 64 bits and includes any allocator.

    Client programs split this form, `recv` identifies its mailbox by it, and HDTN parses no other.
    """
    return f"ipn:{nodes[endpoint.node].number}.{endpoint.service}"
