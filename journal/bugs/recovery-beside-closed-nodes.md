# Closed nodes blocked the recovery of another host

- **Cases:** `recovery-recomputed-host-hangs-after-close`,
  `recovery-stop-during-recomputation-fails-audit`, `recovery-stop-hangs-at-scripted-crash`.
- **Found by:** an independent test of 8896c97, recovery part.
- **Symptom:** A host that was replaced after the close hung. A stop during its recomputation failed
  the audit with `custody.unsent`. A stop after a kill hung at the next scripted crash.
- **Cause:** Each host decided alone when to close, and a closed node acknowledged no frame and
  published no sync. Its stale times bounded the other hosts for ever. A timeout of 0.5 s then let
  nodes close before they had repeated frames that others had processed.
- **Fix:** Each round says whether its host is behind, and no host halts until a whole round says
  that none is. The timeout is gone. A closed host whose logs reach the plan's end reports that
  time. Any other closed host restarts its nodes for a host that is behind. A closing node publishes
  its last sync. A restarted node must also pass the last event in which an earlier process sent
  frames, and times from before a restart no longer count.
- **Failed attempts:** Raising the time of a repeated frame to its receiver's logged time was
  rejected on paper. After a stop that time can be far behind, because an idle node gets no grants.
- **Cost:** A failure after a stop has closed some hosts recomputes those hosts from plan time 0.
- **Test:** `tests/emulator/test_host_exchange.py`, the tests of closed nodes in
  `test_synchronizer.py` and `test_exact_recovery.py`, and `verification.exact_recovery --stage`.
