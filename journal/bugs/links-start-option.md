# `links --start` refused every time after 2006

- **Found by:** an independent test of 8896c97, connectors part
  (`connectors-links-start-always-refused`).
- **Symptom:** The documented command never worked.
- **Cause:** It was parsed as a duration, which is at most 2^60 ns.
- **Fix:** It is parsed as a number of seconds.
- **Cost:** None.
- **Test:** `tests/links/test_links_command.py`, `test_start_is_a_unix_time`.
