# A request could reach another run, epoch or node

- **Cases:** `stores-old-client-misaddresses-next-run`, `operator-run-copy-uses-original-nodes`,
  `history-receiver-polls-fenced-node`, `stores-old-node-refuses-as-down`.
- **Found by:** an independent test of 8896c97, stores, operator and history parts.
- **Symptom:** A `Client` that outlived its run delivered to the wrong node of the next one. Clients
  of a copied directory used the original's nodes. After `resume --hosts`, clients stayed with the
  replaced node, which answered "nothing yet" or "down" without end.
- **Cause:** The greeting had only a version, and `endpoints.json` was trusted and read only at a
  reconnection. Replies that need no commit are not fenced by the mirror.
- **Fix:** A client keeps the run ID that it started with. The greeting names the run, epoch and
  node, and a node serves only a connection that expects it, in its epoch or an earlier one. A
  connected client reads the epoch from `run.json` once a second, also while it waits for a reply.
  It connects only to the socket directory that is named after its own run directory's inode.
- **Failed attempts:** None. `endpoints.json` was rejected as the source of the run ID, since
  earlier releases omit it on one machine and after the end.
- **Cost:** Client protocol 3: clients and nodes must be of the same release.
- **Test:** `tests/client/test_connection_binding.py`.
