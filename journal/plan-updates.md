# Plan updates

Nodes must learn a revised plan at a given time, and nothing of it before. The audit must accept
transmissions in contacts that the original plan lacks.

| Option | Verdict |
|---|---|
| Restart each node with the new plan | Reuses crash recovery, but loses open LTP sessions. An update that changes nothing would waste up to a round trip of airtime per link. |
| Keep the original in `plan.contacts`, and add the schedule in force beside it | The audit, reports, placement, faults and the error model would all have to choose a table. |
| Put the schedule in force in `plan.contacts`, and give nodes their own revisions | Chosen. Only the node changes. |

The risk of the last is that a node reads the future. A test therefore moves an update to a later time,
and requires equal ledgers up to the earlier one. A run without any update cannot serve as the reference,
because an update may add links, which renumbers them.

On 12 hours of Halcyon traffic, with one orbiter silent from hour 3:

| Update at hour 4 | Repair airtime | Bulk p99 |
|---|---|---|
| None | 2.22 h | 6.3 h |
| The unchanged plan | 2.22 h | 6.3 h |
| The plan without that orbiter | 23 min | 5.5 h |

A link follows its transmitter's plan. Requiring both ends to know a contact would be right for a
station that must point its dish, but wrong for a spacecraft that always listens.
