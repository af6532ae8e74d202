# A page shows what happened

## Problem

Pages combined sources with different scopes, and did not say so.

| Case | Cause | Decision |
|---|---|---|
| "Delivered 100%" for a run that delivered 9% | The summary omits a source whose ledger is unreadable. | Without complete evidence, a page has no figures, and a comparison has none for that run. |
| A traceback without any ledger | A query over no nodes | The same; exports are refused. |
| A green page beside a failed audit | Nothing revisited it. | It is renamed. |
| A 6-day outage in a run stopped at 4 h | The tables came from the input. | They end at the time that all nodes reached. |
| A green page with missed deadlines | The color depended on delivery alone. | One function gives the color of the verdict, the tile and the comparison. |
| 900 MB at a node without a budget was missing | Nodes were ranked by their share of the budget. | Two rankings, two tiles and two charts |
| 100% for a link that used 0.6% | Utilization covered only the period with traffic. | Both are shown, and named. |
| 7.4 ms headlined as 66,890% | The ratio was that of the shortest link. | The ratio is stated only for deep-space links. |

## Rejected

- **Partial figures with a warning.** The charts had a filter that made them agree with the partial
  summary. It made a wrong total consistent, and is deleted.
- **Deleting or overwriting an outdated page.** Without its ledgers it cannot be rebuilt.
- **A second axis for storage in bytes.** Lines in two units would cross without meaning.
- **Only whole-run utilization.** After a short `--duration` most of the plan is idle, and every link shows
  almost 0%. For that reason the airtime chart divides transmission time, and has the utilization in its labels.

## Found in the browsers

Screenshots from Chromium and Firefox showed three more cases. Bar labels had three digits, so they rounded
a small loss to 100%. A sweep's chart of bytes on time was flat at 100% with 19 of 24 commands late, so
sweeps also plot missed submissions. A damaged run added a `lost` row to a comparison.
