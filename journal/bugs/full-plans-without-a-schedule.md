# Nearly full plans without a complete schedule lose a product (open)

- **Found by:** comparing product plans 20,000 to 22,999 with 224d6545, which delivers every byte of 11 that later lost data. Two of them now get a complete schedule.
- **Cause:** The other nine get no reservations, and late binding or quotas lose one to four products. In six, a product has no path with time for repairs even on an idle network,
  so no schedule is complete. Two more fit only after several rounds without an airtime margin, one of them also without time for repairs. For 21971, no order was found.
- **Why it stays:** Reserving such paths [loses other plans](../timely-schedules.md#complete-schedules), and so do quotas for all of them.
- **Failed attempt** for K63 and K64: Restoring the deleted detour around contacts that carry under twice a submission completes 20617 and 21971. Of 2,401 product plans, 7 then
  complete and 9 no longer do, and the [differential test](../delivery-before-deadlines.md#other-rules) has 4 better and 6 worse. Of these four plans, 0.4.0 completes only 21971.
- **Related:** Plan 31574 has a partial schedule, and loses a product that the previous one delivered. Release 0.4.0 loses as much, and neither that detour
  nor a schedule without deadlines changes it.
- **Test:** `tests/solvers/test_product_schedules.py`, with three expected failures.
