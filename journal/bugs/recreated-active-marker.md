# A restore that recreated the active marker stalled the run

- **Found by:** A fault run with restores under live daemons, whose `status` said "dead while its supervisor is not running" until `resume`.
  Its logs were not kept. The cause below was found by reading the code, and reproduces that message.
- **Cause:** `cp --remove-destination` and `tar -x` delete `control/active` before they write it. A supervisor that saw it absent took the run for ended, and on
  exit deleted the restored marker. An inactive host means that a launcher has ended the epoch, so no failover was due, and an attached launcher waited too.
  A daemon that saw it absent stopped watching the run for good.
- **Fix:** The supervisor deletes the marker only after a failure or a close. A status request, which the other hosts send every 5 s, makes a daemon
  watch an active run again if it has confirmed that directory's epoch.
- **Rejected on paper:** Watching every directory that has the marker: nodes would start in a new directory while it is still being copied.
- **Limit:** A restore that deletes the whole directory first, or of a sole host without a launcher, can still need `resume`.
- **Tests:** The two `active_marker` tests in `tests/cluster/test_restore_detection.py`.
