# A repair depended on the sector that had failed

- **Found by:** an independent tester of 97fd3c9, clients part (`clients14-unreadable-payload-ignores-fetched-copy`,
  `clients14-repair-write-error-hangs-run`).
- **Symptom:** A node discarded a file whose intact bytes it had just fetched. If the sector also refused the write, the run hung
  and blamed the mirror.
- **Cause:** Fetched bytes were only written to the file and read again. An error of that write counted as a failed mirror session,
  which is retried without limit.
- **Fix:** A failed repair write is logged. A fetched piece that does not read back stays in memory until it is freed, and all
  payload reads use it. A mirror whose session fails while it has damaged pieces gets a full copy, in new files,
  but only if the node has them all intact: the mirror may merely be unable to read the last copy for a while.
- **Not done:** The sector is not retired. If a later payload's write to it fails, the node's process ends, as on any write error.
- **Cost:** Memory for such pieces. While there is one, the node sends no frame as a file range.
- **Tests:** The first three in `tests/emulator/test_mirror_read_errors.py`.
