# A resumed in-process run appended to its captures

- **Cases:** `recovery-in-process-resume-repeats-capture`.
- **Found by:** an independent test of 8896c97, recovery part.
- **Symptom:** 1,628 packets appeared twice, and time ran backwards in the file.
- **Cause:** The replay starts again at plan time 0, but only node processes deleted their old
  captures.
- **Fix:** Both drivers call `delete_captures`.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_resumed_in_process_run_writes_each_packet_once`.
