# Open: a sound run fails `link.antennas` if a delay decreases just after a handover

- **Found by:** an independent test, clients part. Release 0.5.0 passes the same ledger.
- **Symptom:** One antenna receives two neighbors back to back, without acquisition time. If the actual delay decreases during the
  second one's first segment, the audit fails, although the signals do not overlap.
- **Cause:** `_check_schedule` in `analysis/audit/link.py` adds to `first_start` the delay of the contact in which the segment ends.
- **Possible fix:** Add the greater of that delay and the actual delay at `first_start`. Not attempted.
- **Expected failure:** `tests/scenario/test_delay_change_at_handover.py`.
