# Open: a plan update that changes nothing makes a product expire

- **Symptom:** 4 of 172 random plans that deliver everything lose one product after an update with the same contacts. 0.5.0 delivers those four,
  and loses products in two others.
- **Cause:** `_locate_ranges` in `solvers/planned_past.py` counts a waiting product as delivered, so the revision has no reservation for it.
  *Read:* a range takes any window in which it can start, and `_book_window` limits its arrival to the window's end.
- **Found by:** an independent test, core part.
- **Expected failure:** `test_update_with_the_same_contacts_delivers_every_product` in `tests/solvers/test_planned_past.py`.
