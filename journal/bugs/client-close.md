# Closing a client made another thread hang

- **Cases:** `clients-client-close-from-thread`.
- **Found by:** an independent test of 8896c97, clients part.
- **Symptom:** A thread in `receive` waited for the whole timeout and then blamed the node. A
  receiver of a closed client reconnected.
- **Cause:** `close` also served to discard requests, so it recorded no closed state.
- **Fix:** `close` is final: it shuts the socket down, which wakes the thread, and the call raises
  `ValueError`.
- **Failed attempts:** None.
- **Cost:** One lock per request.
- **Test:** `test_close_from_another_thread_ends_a_call`.
