# The payload mode and the speed changed the digest of a large, overtaken block

- **Found by:** an independent test of aabbd0fe, recovery part. Case: `recovery-payload-mode-changes-digest`.
- **Symptom:** A 200 MB block whose delay fell during its transmission was on time with virtual payloads, and late with real ones.
- **Cause:** Frames had at most 512 MB in an unpaced virtual run, and otherwise 32 MB. Overtaken segments are grouped per frame.
- **Fix:** One limit, 32 MB. The number of ledger records no longer depends on the mode either, and `exact_recovery` requires that.
- **Rejected:** The large limit on links without overtaking. Nearly every plan has a delay that falls between two passes, and each
  further rule that reads a frame's bounds would repeat the bug.
- **Cost:** A virtual block of 128 MB takes four frames per hop again ([transfer-sizes.md](../transfer-sizes.md)).
- **Test:** `test_payload_mode_changes_no_result_if_a_large_block_is_overtaken` in `tests/emulator/test_determinism.py`.
