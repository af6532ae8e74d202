# `make test` failed for a user who is not root

- **Found by:** running it as an unprivileged user, with Debian 12's Python 3.11.2, under `nohup`.
- **Symptom:** 21 tests failed, and one never ended.
- **Cause:** `extractall(filter=...)` needs Python 3.11.4. A filter on a TCP socket needs `CAP_NET_ADMIN` on recent
  kernels. The account had no login shell for the ssh test. Commands inherited the ignored SIGHUP.
- **Fix:** One helper extracts the archives. The three tests that need the privilege or the shell skip without
  it; CI, which is root, still refuses such a skip. The suite restores the signals for its commands.
- **Cost:** None. No code of the product changed.
- **Test:** `make test` as that user.
