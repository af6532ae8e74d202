"""Users' text in CSV cells, which a spreadsheet must not evaluate as a formula."""

import re
from typing import Final

# The start of a cell that gets an apostrophe. Leading apostrophes count, so that it is reversible.
FORMULA_START: Final = "'*(?:\\s*[-=+@\uff0d\uff1d\uff0b\uff20]|[\t\r])"


def escape_formula(text: str) -> str:
    return f"'{text}" if re.match(FORMULA_START, text) else text
