# Two rules for overloaded stations lost data on other plans

- **Found by:** an independent test, overload part. Both rules came with [the work on full relays](../full-relays.md#after-an-independent-test), and were never released in that form.

| Rule | Symptom | Cause | Fix |
|---|---|---|---|
| [An expedited reserve without credit](expedited-reserve-keeps-credit.md) | Up to 35% fewer bytes; 64 to 86 of 185 expedited bundles instead of 172 to 185 | If nearly all blocks await a repair, the station passes no more without credit, and refuses far more | It applies only while most recent bytes from long links awaited no repair |
| Early custody signals | 10% to 32% fewer bytes | Eight times the signals saturated a return link of 16 to 120 bit/s | Removed; it had saved 8% of the events |

- **Check:** All ten reported plans deliver at least 99.7% of what 25340c81 does.
- **Tests:** `test_station_whose_blocks_all_need_repair_keeps_credit`, and `test_open_blocks_leave_an_expedited_reserve_of_up_to_an_eighth` in `tests/protocol/test_storage_reserves.py`.
