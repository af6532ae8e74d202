# Open: one unreadable expedited bundle stops all other traffic on its hop

- **Symptom:** Intact normal bundles of the same size expire on an idle link; 0.5.0 delivered them. The summary says that the next hop's storage was full,
  although it is unlimited, and names no read error.
- **Cause:** The sender transmits the unreadable bundle as damaged, and handles the refusal as that of a full neighbor. Lower priorities
  wait behind a refused expedited bundle until it expires.
- **Found by:** an independent test, core part.
- **Expected failure:** `test_intact_bundle_passes_an_unreadable_one` in `tests/cluster/test_unreadable_expedited.py`.
