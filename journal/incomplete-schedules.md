# Cancelled rows, partial logs and changing ranges

## Problem

Three kinds of file gave another network than they described, without a message. A provider's list with two
cancelled reservations of three had three times its capacity. An as-flown log of the relay passes disabled the
link to Earth, and delivered 0 B of 10 MB. An ION contact with daily ranges of 2, 5 and 9 s kept 2 s throughout.

## Links that a log omits

| Option | Result |
|---|---|
| Omitted links follow the plan | Right for a partial log. But a complete log has no row for a link whose only pass was lost, and `generate` and `tune` have written such files. Their outages would vanish, which errs toward "everything arrives". |
| The same, only if a node is absent from the log | Fails in the same way for a rover with one pass. |
| Refuse every such file without a key | Breaks written scenarios, and CCSDS directories have no keys. Of 3,000 random Mars plans that lost 4% of their passes, 375 had a link without a row. |
| Refuse it, unless it is evidently complete | Built, and removed. A partial log and a complete one can be the same file. Telling them apart took 110 lines, the file names of written scenarios, and three thresholds, one of which had to be doubled for one of those plans. It still refused complete logs that the released manual permits. |
| **Keep the meaning, name the links, and add `actual_coverage`** | Chosen. Written scenarios state `"complete"` where they would otherwise get the warning. |

A log that stops early or begins late has the same effect in time, and gets a warning too. Permanent links are left out of
that comparison, since their rows span the whole plan. `"listed_links"` does not extend a log, because the last pass may have been lost.

A plan update that omits links cancels them. Warning of every such update also flagged the ordinary replacement
of a relay, so only an update that omits a flow's source or destination gets the warning.

## Statuses

Skipped rows are removed before any cell is parsed. They may then be incomplete or overlap their replacement,
and the file equals one without them. The cost is that the default epoch moves if the first pass is cancelled.

An unknown status of a contact is refused, since keeping the row may invent capacity, unless all rows have the
same one: the first version refused a list whose rows were all `Open`. That of a product is kept
with a warning: `downlinked` is the normal state in a list that is replayed as flown, and extra load errs on the
safe side. `AVAILABLE` means "not booked" in AWS Ground Station's list and "usable" elsewhere, so the other rows
decide. The first version took any title such as `dropped` as a flag, which would have skipped the rows of a
log that had dropped one frame.

## ION

In ION (cfe0fdf92), `getApplicableRange` takes the range in force at the contact's start, so the route search
finds none once that has expired. Imitating that would drop most of a plan that its author meant to work. The
contact is split at each change of delay instead, and a warning says what ION does.

`ionadmin` 4.1.3 reads a rate or range with `strtol`, so `1e6` is 1; 4.2.0 rejects the line. No version does what
the author meant, so the value is read as decimal, with a warning. Times still use `strtol` in both, and are read
that way. The end `-1` exists only for contacts.

## Numbers

`063T02:10:00` is a duration in a column of durations, and a day of the year in a column of starts. As an offset
it would be a day late even from 1 January, so it is refused as an instant.

Service numbers in scenarios have 32 bits. Clients keep the limit of 999,999,999: the mailboxes of external nodes
start above it, and moving them would change stored runs.

Scenario files have the three numbers of RFC 9758 for a node with an allocator. The client API, exports and the
TCPCL node ID keep one 64-bit node number. HDTN's `Uri::ParseIpnSspString` rejects a third number, also in a
session's node ID, and ION's `getFqn` reads both forms. Clients got three numbers at first, which broke programs
that split `ipn:NODE.SERVICE`, and changed the name by which `recv` resumes an output directory.
