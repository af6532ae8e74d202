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
        "|inprogress|ongoing|upcoming|completed?|done|executed|flown|success(ful)?|succeeded",
        Status.ABSENT: f"{_CANCELLED}|(aws)?failed(toschedule)?|missed|lost|down|unavailable"
        "|(not|un|de)scheduled|bumped|preempted",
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
_TRUE_WORDS: Final = ("true", "yes", "y", "1", "x")
_FALSE_WORDS: Final = ("false", "no", "n", "0")


def _normalize_word(text: str) -> str:
    return re.sub(r"\.0+$|[\W_]", "", text.lower()) or text.strip("- ")


def _match_word(word: str, vocabulary: StatusVocabulary) -> Status | None:
    patterns = vocabulary.patterns
    return next((status for status in patterns if re.fullmatch(patterns[status], word)), None)


def classify_cell(title: str, cell: str, vocabulary: StatusVocabulary) -> Status:
    word = _normalize_word(cell)
    flag = _FLAG_TITLE.fullmatch(_normalize_word(title))
    if not word:
        return Status.UNCERTAIN if flag and not flag["negative"] else Status.PRESENT
    if flag and word in _TRUE_WORDS + _FALSE_WORDS:
        return Status.ABSENT if (word in _TRUE_WORDS) == bool(flag["negative"]) else Status.PRESENT
    return _match_word(word, vocabulary) or vocabulary.other_status


def is_status_column(title: str, cells: list[str], vocabulary: StatusVocabulary) -> bool:
    """Return whether the column with `title` and the distinct `cells` gives each row's status."""
    words = list(map(_normalize_word, cells))
    if flag := _FLAG_TITLE.fullmatch(_normalize_word(title)):  # "scheduled" may also hold minutes
        return bool(flag["negative"]) or set(words) <= {"", *_TRUE_WORDS, *_FALSE_WORDS}
    match = re.fullmatch(
        f"(?:{vocabulary.subjects})?(status|state|outcome|result|disposition)",
        _normalize_word(title),
    )
    # A `state` may also be part of a station's address.
    return bool(match and (match[1] == "status" or any(_match_word(w, vocabulary) for w in words)))


def find_cancellation(cells: list[str]) -> str | None:
    """Return one of the `cells` of an ignored column that seems to cancel its row."""
    pattern = rf"(?i)\b(?:{_CANCELLED}|failed)\b"
    return next((cell for cell in cells if re.search(pattern, cell.replace("_", " "))), None)
