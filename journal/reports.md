# Reports and failure diagnosis

A report must name the cause of undelivered bytes, work offline, and stay under 20 MB and 30 s at
1,000 nodes. Times below are from a 32-core VM with a load average near 30.

## Page size

The embedded Plotly bundle is 4.7 MB, which leaves about 5 MB for data. The timeline therefore holds
utilization per time bin instead of transmissions, and the bins divide contact time, not plan time,
so that a 10-minute pass has several.

| Timeline limit | Halcyon week | Result |
|---|---|---|
| 12,000 bins, whole percents, overlapping areas | 5.0 MB | Ground links rounded to 0%, and antialiasing mixed the colors of narrow passes |
| 30,000 bins, 0.01% steps, stacked areas, minimum height | 6.0 MB | Chosen |

## Which bundles were not delivered

The first delivery chart summed EXPIRE records. On `short-contact` it showed about 2.1 GB expired
where the audit counted 988 MB, because one bundle's copies expire at several nodes. Charts, causes
and the listing now all use the audit's classifier, on the records of the affected streams only.

On 85 million records (a 50-node run repeated to 1,000 nodes), that step took:

| Records read | Three consecutive runs |
|---|---|
| Outcome and COMMIT records of every node, ranked in Polars | 9.5, 8.1, 7.7 s |
| COMMIT records only at nodes with an expiry, ranked in NumPy | 4.4, 4.5, 4.4 s |

The two changes were not timed separately. Before them, the whole report took 21.7 s under cProfile
on 6 cores, and was 6.4 MB.

## Wrong diagnoses

| Rule | Wrong result | Replacement |
|---|---|---|
| A timer storm on the hop outranks an outage | `relay-overflow` blamed timers for bundles that expired during a six-day outage | An outage that overlaps the bundle's stay comes first |
| Examine only the last custodian | A command that made 40 hops among five nodes was "insufficient capacity" at the last one | Detect loops; if the bundle arrived too late for any route, examine the node where it stayed longest |
| A next hop that was full at any time of the stay outranks all but a wholly lost contact | A block lost on a one-way link at T+2 h was blamed on a relay that filled at T+24 h | An outage, crash or loss comes first unless storage delayed that bundle |
| Examine only the bundle's own contact | A quartered rate and a silent return link were both "short contact", with no word of either fault | Compare the planned and actual volume of the next hops during the stay |
| Search routes without policies | A flow that no link could carry was "insufficient capacity", with advice to add 7 minutes of lifetime | Search over the permitted contacts, as `check` does |
| Rank links by bytes | Seven of Halcyon's nine airtime rows were ground links, at least 99.8% idle | Rank by airtime |

### Checking "relay overflow" by a second replay

Sixty seeded networks had two sources, one relay of 1.5 to 4.5 MB, outages on 15% of passes, and in
some cases a lossy or one-way link. Each was replayed again with a 1 GB relay. A diagnosis disagrees
with that replay if it names the overflow for a bundle that is still lost, or another cause for one
that now arrives. Of 1,440 undelivered bundles:

| A link failure outranks the overflow | Overflow, still lost | Other cause, now delivered |
|---|---|---|
| Only for a wholly lost contact | 218 | 95 |
| Unless the bundle was held for storage or refused | 60 | 160 |
| Also unless routing deferred it past a contact (chosen) | 65 | 99 |

The second rule missed that `balanced` avoids a full relay by deferring, with no record of back-pressure.
The rules were chosen on these same networks. Several of the remaining bundles that were inspected
had both causes: storage delayed them into a contact that then failed.

### Overload against short contact

An overloaded hop always has bundles in its queue when a contact ends, so each looked like a short
contact. Ignoring contacts without an outage would be wrong too: `cgr` loses bundles on an intact
contact while another path is idle. The rule now compares volumes. A saturated hop is overloaded
unless outages and idle paths during the bundle's lifetime cover 25% of the bytes that were lost then.

Sixty new seeded networks had a load of 0.5 to 3 on one hop, a quarter of its passes cut short, and
one of three routers. Shares of the undelivered bytes:

| Load | Rule | Short contact | Insufficient capacity | Outages |
|---|---|---|---|---|
| 1.5 or 3 | Before | 48% | 44% | 8% |
| 1.5 or 3 | Volumes compared | 5% | 75% | 20% |
| 0.5 or 0.7 | Either | 100% | 0 | 0 |

Two more rules came from generated plans at four times their load. An intact contact with timely
successors is not short, and a loss that is repaired within seconds is no cause. With both, 4% remained.
A test also showed that a bundle which expired in flight was "not handed to the application".

## Advice

Rules used to compute a value for each cause. The lifetime rule gave the earliest arrival of one
bundle, and so ignored the backlog before it: it recovered 14% on `short-contact`. No rule could know
that two settings help only together. The rules are deleted. A cause now only selects coarse
candidates, and the tuner's `try_remedies` replays them.

| Naive run | Replayed change | Result |
|---|---|---|
| `short-contact` | `routing.algorithm=balanced` | All 1.25 GB recovered |
| | Lifetime to the plan's end | All recovered, with 19,533 bundles late |
| `relay-overflow` | `balanced` alone, or `timers.policy=plan` alone | All 120 expedited bundles still expire |
| | Twice the relay's storage | The science is recovered; the 120 still expire |

One replay of `relay-overflow` takes most of a minute, so the two-minute budget ended before the
combinations, and the best advice was a ten-day lifetime for commands. The pair of defaults is
therefore a candidate of its own, and recovers all 120. Ranking by bytes would hide the commands: causes and remedies
count each flow's share.

## Network view

| Layout at 1,000 nodes (`mars-relay`) | Result |
|---|---|
| Layers by the mean hops that a node's data still has to cross | Clear at 9 nodes. At 1,000, assets filled every layer and hid the orbiters |
| Also, nodes that mainly send their own data go first | Assets that receive a little still crowded the last layers |
| Only relays and main destinations leave the first layer (chosen) | The trunk is readable; single assets need the search or a click |

Tables omit nothing, so that page has 87,142 link rows and takes 17 MB. Rows enter the document 100
at a time, and Chromium draws it in 4 to 5 s. `compare` took 67 s to list every link of two such runs;
comparing checksums of the contact tables first brought the terminal output to 3.4 s for equal plans.
