# A restarted paced sender resent the client bundles that were in flight

Found by an independent test of 122a0beb, frames in flight. Custody held.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| A client without keys has closed | 70 of 100 files arrived, and the verdict said that 100% of the link's data had already arrived | Releasing its keys requested no commit point, so no later ledger row or transfer became durable | `release_key` requests one |
| The sender holds 256 or more client bundles | 323 of 400 arrived | They are restored on demand, so no stored transfer found its bundles | `BacklogTable` restores those of stored transfers at once |

- **Tests:** `test_ledger_of_a_killed_sender_has_the_transmissions_after_its_client_has_closed` in `tests/cluster/test_frames_in_flight.py`, and
  `test_restarted_sender_continues_the_transfers_of_a_backlog_of_client_bundles` in `tests/emulator/test_frame_history.py`.
