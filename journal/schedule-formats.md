# Teams' own tables: mappings, two-way rows, workbooks and simple schedules

**Problem.** A station's allocation has its own titles, one row for both directions, and comes as a workbook or as XML. Each needed a script.

| Decision | Rejected | Why |
|---|---|---|
| A mapping replaces the title patterns of its fields | Renaming the header's cells | Units in titles and unit rows, repeated headers and messages all work on the file's own titles. |
| A mapped column without a unit refuses bare numbers | Seconds, as under known titles | `OwltMs` would have been read as seconds. |
| `reverse rate` counts only with `two_way` | Recognizing `return rate` | Telecom's return link is the downlink, whichever node is the source. Old files also keep their meaning. |
| Further files may lack the mapping | A mapping per file | `convert` writes the CCSDS titles, and such a file is a common as-flown plan. |
| `book.xlsx#Sheet` | A `sheet` key and option | It works for every table, in every command. Several filled sheets without a name are refused. |
| openpyxl, converted to CSV text | calamine | calamine returns no number formats, so `0.1%` under `Loss (%)` is indistinguishable from 0.001%. It also allocates a sheet's whole rectangle. Not timed; openpyxl took 17 s for 100,000 rows on a loaded machine. |
| Any `DOCTYPE` is refused, by expat | defusedxml | The schedule needs expat's line numbers anyway. |

The service names and statuses of CCSDS 902.1 were not checked against the book, which was not available; an unknown status is
refused, and an activity without a known data service is skipped with a warning.

No guess was deleted: each is in the manual of a release, so documented files depend on it.
