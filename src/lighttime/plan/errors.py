"""The error type for invalid user input, and the grouping of repeated messages."""

import re
from collections import Counter
from collections.abc import Iterable
from typing import Final

MAX_SIMILAR_MESSAGES: Final = 5
_OMISSION: Final = re.compile(r" \(and ([\d,]+) more like this\)$")
# The parts in which similar messages differ: suggestions, quoted values, hops and quantities.
_VARIABLE_PART: Final = re.compile(
    r"""; did you mean .*|(?<!\w)'.*?'(?!\w)|".*?"|(?<!\S)\S+->\S+|, got .*"""
    r"|\d[\d.,]*(?: (?:[kMGT]?B|[mun]?s|min|h|d)\b)?"
)


class InputError(ValueError):
    """Invalid input; the command exits with status 2. Each problem names its file and line."""

    def __init__(self, *problems: str) -> None:
        super().__init__("\n".join(problems))
        self.problems = problems


def describe_omitted_messages(count: int) -> str:
    return f" (and {count:,} more like this)" if count else ""


def group_messages(messages: Iterable[str]) -> list[str]:
    """Return the first `MAX_SIMILAR_MESSAGES` of each kind; the last of them counts the rest."""
    shown: list[str] = []
    omitted_counts: Counter[int] = Counter()
    indexes_by_kind: dict[tuple[str, str], list[int]] = {}
    for message in dict.fromkeys(messages):
        omission = _OMISSION.search(message)
        message = _OMISSION.sub("", message)
        kind = message.partition(":")[0], _VARIABLE_PART.sub("", message)
        indexes = indexes_by_kind.setdefault(kind, [])
        if len(indexes) < MAX_SIMILAR_MESSAGES:
            indexes.append(len(shown))
            shown.append(message)
        else:
            omitted_counts[indexes[-1]] += 1
        if omission:
            omitted_counts[indexes[-1]] += int(omission[1].replace(",", ""))
    return [
        message + describe_omitted_messages(omitted_counts[index])
        for index, message in enumerate(shown)
    ]
