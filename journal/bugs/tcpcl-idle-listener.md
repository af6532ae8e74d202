# An idle node's listener answered no peer

- **Cases:** `clients-tcpcl-fast-forward-hang`.
- **Found by:** an independent test of 8896c97, clients part.
- **Symptom:** After `--fast-forward`, or a kill during a scripted downtime, peers waited for the
  node's next event.
- **Cause:** The listener began to accept after the first event of the paced loop.
- **Fix:** It begins as soon as the node can answer requests.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_idle_node_answers_after_a_fast_forward`.
