"""JSON files that hold one array of objects, with the line of each object and key."""

import json
import re
from functools import cache, partial
from typing import Final

from lighttime.plan.document import Document, KeyPath
from lighttime.plan.errors import InputError

_STRING_CONTENT: Final = r'(?:[^"\\]++|\\.)*+'
_TOKEN: Final = rf'"({_STRING_CONTENT})"([ \t]*:)?|[][{{}},\n]'
_FLAT_OBJECT: Final = rf'\{{(?:[^][{{}}"]++|"{_STRING_CONTENT}")*+\}}'


def index_entry_lines(
    text: str, array_key: str | None = None, *, has_keys: bool = True
) -> dict[KeyPath, int]:
    """Map (index,) and (index, key) to lines, for the top-level array or the one at `array_key`.

    Without `has_keys`, keys may be missing, and an array of flat objects takes a tenth of the time.
    """
    lines: dict[KeyPath, int] = {}
    array_depth = 2 if array_key else 1
    in_array = array_key is None
    line, depth, index = 1, 0, 0
    for match in re.finditer(_TOKEN if has_keys else f"{_FLAT_OBJECT}|{_TOKEN}", text):
        token = match[0]
        if token == "\n":
            line += 1
        elif token in "]}":
            depth -= 1
        elif token[0] in "[{":
            if in_array and depth == array_depth:
                lines[index,] = line
            depth += len(token) == 1
            line += token.count("\n")
        elif token == ",":
            index += in_array and depth == array_depth
        elif match[2] and array_key and depth == 1:
            in_array = match[1] == array_key
        elif match[2] and in_array and depth == array_depth + 1:
            lines[index, match[1]] = line
    return lines


def parse_json(path: str, text: str) -> object:
    try:
        return json.loads(text)
    except json.JSONDecodeError as error:
        raise InputError(f"{path}:{error.lineno}: invalid JSON: {error.msg}") from error
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}:1: invalid JSON: {error}") from error


def parse_json_array(path: str, text: str) -> Document:
    data = parse_json(path, text)
    if not isinstance(data, list):
        raise InputError(f"{path}:1: expected a JSON array of objects")
    get_lines = cache(partial(index_entry_lines, text))

    def locate_key(key_path: KeyPath) -> str:
        lines = get_lines(has_keys=any(key_path[1:]))
        return f"{path}:{lines.get(key_path[:2]) or lines.get(key_path[:1], 1)}"

    return Document(data, locate_key)
