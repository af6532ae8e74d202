# A submission that nearly filled an endpoint was not fragmented for its route

- **Cases:** `clients-large-file-never-routed`.
- **Found by:** an independent test of 8896c97, clients part.
- **Symptom:** A file of 4.9 MB waited for a route at a 5 MB source for the whole plan, behind an
  800 kB relay.
- **Cause:** If the route's fragment size left an endpoint no space for one more fragment, it was
  ignored, and the fragments could have `max_bundle_size`.
- **Fix:** The fragments are then the smallest from the route's size upward that the endpoints can
  store, with the extra fragment if some size has space for it. Flows use the same function.
- **Failed attempts:** None.
- **Cost:** Runs with such submissions have another digest.
- **Test:** `test_submission_that_nearly_fills_an_endpoint_has_fragments_that_the_relay_can_store`.
