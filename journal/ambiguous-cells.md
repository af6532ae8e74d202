# Cells that have two readings

## Problem

Five small submissions lists and three access reports gave a wrong result or a misleading error. Rows
named `#1 panorama` vanished, `4.2` became 4 B, a deadline of `06:00:00` became a latency, and an offset
of `-05:00` was dropped. Each time, the reader had two readings and took one in silence.

Looking for the same kind found more: a `#N/A` in the first column made its row a comment; a `date` cell
that held a timestamp added its minutes twice; a repeated header with another unit was skipped; a `-` in
a row of units hid the rate column, so that `--rate` replaced it; and each file counted numbered days
from its own lowest, which moved a revised plan by whole days.

## Decisions

**Rows that start with `#`.**

| Option | Fault |
|---|---|
| Always a comment | Drops named products |
| Never a comment if the row is complete | Revives the rows that users comment out |
| Always refuse a complete one | Refuses both, although most are clear |
| By the first column (chosen) | Needs a refusal for `# pan,60,...` |

No time, node or size starts with `#`, so under those titles it is a comment or a spreadsheet's error
value. Only free text is in doubt.

**A deadline of `06:00:00`** is refused, not read as a time of day. The manual gives `1:30:00` as a
duration, so that reading would have changed valid lists in silence.

**Unknown units.** A title such as `lifetime (sols)` was an ignored column, and its default applied.
The first fix refused every known title with an unknown unit. That was too wide: `Bandwidth (MHz)` with
`--rate` is a valid plan. Rates and delays, which an option can replace, get a warning at most.

**Time systems** are refused, not converted. TAI and GPS need a table of leap seconds, which is unknown
for the years of a future plan, and a zone's abbreviation does not determine its offset.

**Access reports** took the first two timestamps of each line that started with a digit. They now follow
the row of titles, which gives the time system and the column of the observer. Splitting at two spaces,
as the reports are aligned, would fail on a report pasted with single spaces, so a row is split into
timestamps and words.

**Names in settings keys.** An assignment splits at its last `=`, since no value has one. Quoting names
at the seven places that build keys would have needed an escape syntax in every message. The parser
instead keeps quotes that are part of a name in the plan. `*` stays a wildcard, also in a flow's name.

**Formulas.** A leading apostrophe is the only escape that CSV has; quotation marks do not stop a
spreadsheet from evaluating a cell. The reader removes it, so a converted plan keeps its link types.
Parquet output is unchanged.
