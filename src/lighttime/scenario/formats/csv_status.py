"""Columns that say whether the contact or product of a row will exist, such as `status`."""

import re
from enum import Enum, auto
from typing import Final, NamedTuple


class Status(Enum):
    PRESENT = auto()
    ABSENT = auto()
    UNCERTAIN = auto()  # the row is kept, with a warning
    OFFERED = auto()  # absent beside booked rows, and otherwise present
    UNKNOWN = auto()


class StatusVocabulary(NamedTuple):
    subjects: str  # a pattern of the words that may precede "status" in a title
    patterns: dict[Status, str]  # of lowercase cells without punctuation
    other_status: Status


_CANCELLED: Final = (
    "(aws)?cancell?(ed|ing)?|cancell?ed(by|due).*|cxl|cnx|deleted|removed|withdrawn|rejected"
    "|declined|denied|dropped|descoped|superseded|disabled|inactive|void|skipped|scrubbed"
)
_PLANNED: Final = (
    "planned|scheduled|confirmed|committed|approved|accepted|active|enabled|nominal|ok|valid"
)
CONTACT_STATUSES: Final = StatusVocabulary(
    "contact|pass|track|link|activity|reservation|booking|schedule|scheduling|request|support",
    {
        Status.PRESENT: f"{_PLANNED}|booked|reserved|allocated|firm|final|(pre|post)?pass|up"
        "|inprogress|ongoing|upcoming|completed?|done|executed|flown|success(ful)?|succeeded"
        "|prime|published|baselined?|visible|true|yes",
        Status.ABSENT: f"{_CANCELLED}|(aws)?failed(toschedule)?|fail(ure)?|missed|lost|down"
        "|unavailable|(not|un|de)scheduled|bumped|preempted|false|no",
        Status.UNCERTAIN: "tentative|provisional|proposed|requested|pending|scheduling|draft"
        "|predicted|partial|degraded",
        Status.OFFERED: "available",
    },
    Status.UNKNOWN,
)
PRODUCT_STATUSES: Final = StatusVocabulary(
    "product|file|submission|observation|data",
    {
        Status.PRESENT: f"{_PLANNED}|pending|queued|waiting|ready|new|stored|onboard|acquired",
        Status.ABSENT: _CANCELLED,
    },
    Status.UNCERTAIN,  # such as "downlinked", in a list that is replayed as it was flown
)
_FLAG_TITLE: Final = re.compile(
    "(?:is)?(?:(?P<negative>cancell?ed|deleted|disabled)|scheduled|confirmed|booked|active|enabled)"
)
_STATUS_TITLE: Final = "status|state|outcome|result|disposition"
_SUBJECT_WORDS: Final = {"pass", "up", "down"}  # in a title, as in "Down-link pass booked"
_SELECTION_WORDS: Final = {"use", "used", "include", "included", "keep", "go", "available"}
_TRUE_WORDS: Final = ("true", "yes", "y", "1", "x")
_FALSE_WORDS: Final = ("false", "no", "n", "0")


def _normalize_word(text: str) -> str:
    return re.sub(r"\.0+$|[\W_]", "", text.lower()) or text.strip("- ")


def _match_word(word: str, vocabulary: StatusVocabulary) -> Status | None:
    patterns = vocabulary.patterns
    return next((status for status in patterns if re.fullmatch(patterns[status], word)), None)


def _classify_title(title: str, vocabulary: StatusVocabulary) -> Status:
    """Return the status that "yes" means under `title`."""
    if flag := _FLAG_TITLE.fullmatch(_normalize_word(title)):
        return Status.ABSENT if flag["negative"] else Status.PRESENT
    title = re.sub(r"\(.*?/.*?\)", "", title.lower())  # such as "(Y/N)"
    words = set(re.findall(r"[^\W_]+", title)) - _SUBJECT_WORDS
    statuses = {_match_word(word, vocabulary) for word in words} & {Status.PRESENT, Status.ABSENT}
    statuses |= {Status.PRESENT for _ in words & _SELECTION_WORDS}
    is_ambiguous = len(statuses) != 1 or "/" in title or words & {"not", "no", "non", "or"}
    return Status.UNKNOWN if is_ambiguous else statuses.pop() or Status.UNKNOWN


def classify_cell(title: str, cell: str, vocabulary: StatusVocabulary) -> Status:
    word = _normalize_word(cell)
    flag = _FLAG_TITLE.fullmatch(_normalize_word(title))
    if not word:
        return Status.UNCERTAIN if flag and not flag["negative"] else Status.PRESENT
    if word in _TRUE_WORDS + _FALSE_WORDS:
        if (meaning := _classify_title(title, vocabulary)) is not Status.UNKNOWN:
            is_absent = (word in _TRUE_WORDS) == (meaning is Status.ABSENT)
            return Status.ABSENT if is_absent else Status.PRESENT
        if not re.search(_STATUS_TITLE, title.lower()):
            return Status.UNKNOWN
    # A remark may follow the status, as in "cancelled - weather".
    first_word = _normalize_word(re.split(r" - |[(:]", cell)[0])
    status = _match_word(word, vocabulary) or _match_word(first_word, vocabulary)
    if status is Status.PRESENT and find_cancellation([cell]):
        return vocabulary.other_status
    return status or vocabulary.other_status


def _is_status_column(title: str, cells: list[str], vocabulary: StatusVocabulary) -> bool:
    words = list(map(_normalize_word, cells))
    if flag := _FLAG_TITLE.fullmatch(_normalize_word(title)):
        # "scheduled" may also hold minutes, and "disabled" the names of services.
        return "cancel" in flag[0] or set(words) <= {"", *_TRUE_WORDS, *_FALSE_WORDS}
    match = re.fullmatch(
        f"(?:{vocabulary.subjects})?({_STATUS_TITLE})",
        _normalize_word(title),
    )
    # A `state` may also be part of a station's address, such as "OK".
    is_known = (len(word) > 2 and _match_word(word, vocabulary) for word in words)
    return bool(match and (match[1] == "status" or any(is_known)))


def find_status_columns(
    titles: list[str], cells_by_position: dict[int, list[str]], vocabulary: StatusVocabulary
) -> list[int]:
    """Return the positions of the columns that give each row's status, from their distinct cells.

    Without a usual title, a column such as "DSN status" counts if it cancels a row.
    """
    return [
        position
        for position, cells in cells_by_position.items()
        if cells and _is_status_column(titles[position], cells, vocabulary)
    ] or [
        position
        for position, cells in cells_by_position.items()
        if re.search(rf"(?i)status|state|^(?:{vocabulary.subjects})$", titles[position])
        and any(re.match("(?i)cancel", cell) for cell in cells)
    ]


def find_cancellation(cells: list[str]) -> str | None:
    """Return one of the `cells` of an ignored column that seems to cancel its row."""
    pattern = rf"(?i)\b(?:{_CANCELLED}|failed)\b"
    return next((cell for cell in cells if re.search(pattern, cell.replace("_", " "))), None)
