# Open: a node keeps about 12 kB for each neighbor that it has met

- **Found by:** a census of a node's objects ([node-memory](../node-memory.md#what-binds)).
- **Symptom:** A 1,000-node `constellation` grows by up to 2 GB a day, since each satellite meets 65 to 100 new neighbors a day.
- **Cause:** `Agent._get_neighbor` creates about 70 objects on first use, and nothing releases them, even after the last contact.
- **Attempt:** None was built. Creating the rare objects lazily would save about a quarter. Results depend on the counters and estimates of an idle neighbor,
  and the evictor, the signal relay, the channels and the routes refer to its parts, so each of those needs a compact record.
- **Expected failure:** `test_node_releases_the_components_of_neighbors_without_further_contacts` in `tests/emulator/test_open_memory_bugs.py`.
