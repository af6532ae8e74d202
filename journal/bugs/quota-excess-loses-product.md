# A product that exceeded its quota cost a feasible plan a product

- **Found by:** comparing 4,200 random product plans with 28627833 ([whole products](../whole-products.md)). That generator was not kept, so only one of its plans is reproduced.
- **Cause:** Three products in a row each started on the rest of a quota. A relay with 22 MB of passes and quotas of 20 MB received 33 MB.
- **Fix:** A product exceeds its allocation only if the program cannot deliver 99% of the forecast.
- **Options,** on 114 random plans with quotas of which the previous code delivered over 93%:

  | | Plans with every byte |
  |---|---|
  | 28627833 | 64 |
  | Always exceed | 66 |
  | Later quotas of the next hop repay the excess | 66 |
  | And it may not exceed their sum | 71 |
  | Never exceed | 74 |
  | Only on an overloaded plan (chosen) | 74 |
  | Also where the later hops have the spare volume | 72 |

- **Cost:** A product that two relays share is exposed to the outages of both. Of eight relay plans with outages, the two that just fit lose 2 and 3 points.
- **The discount of the last round trip** stays. Without it, 6 of 414 such plans complete that did not, and 3 no longer do. A second solve without it, if only that fits, gains 4 and loses 4.
- **Test:** `tests/protocol/test_quota_excess.py`.
