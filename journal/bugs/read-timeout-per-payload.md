# The read timeout was kept per payload, and forever

- **Found by:** an independent tester of 97fd3c9, clients part (`clients14-bad-sector-freezes-run`,
  `clients14-reused-extent-skips-read-retry`). Both came with the fix in [transient-read-error.md](transient-read-error.md).
- **Symptom:** One bad sector under 40 small bundles paused the run for 30 s each. After a timeout, a later payload in the same
  extent got no retry, and a short read error discarded it.
- **Cause:** A timeout was recorded for a position and size, and never removed.
- **Fix:** It is recorded for each unreadable page, until a client's bytes are written to that page.
- **Cost:** The other payloads of a page that has timed out get no wait of their own.
- **Tests:** `test_payloads_in_one_unreadable_page_share_a_timeout` and `test_reused_extent_is_retried_after_an_earlier_timeout` in
  `tests/store/test_read_errors.py`.
