# A file that nearly filled an endpoint was accepted in fragments that no relay could store

- **Found by:** an independent tester of 2e48da9, changes part (`changes9-file-fragments-exceed-relay`). Also in 0.3.0.
- **Symptom:** 988 kB from a 1 MB source through a 100 kB relay were accepted, never left, and blocked later files.
- **Cause:** Each fragment costs 256 B, so the endpoint had space only for fragments of 110 kB. No size suits both stores.
- **Fix:** A client's fragments are reduced to what the relays of some path can store. If the endpoints lack space for
  those, the client and the node refuse the submission.
  A flow of that size is still accepted and expires, and `check` warns of it.
- **Failed attempt:** Refusing, at the node only, any size that no path could store. A flow without a route made that size
  needlessly large, and `send` learned of the refusal after it had sent other files
  (`recovery11-refusal-depends-on-unrelated-flow`, `recovery11-send-check-misses-relay-refusal`, by an independent tester).
- **Cost:** One search of the link graph at the first submission of a node or client.
- **Test:** `test_submission_whose_fragments_fit_no_relay_is_refused`,
  `test_fragments_fit_in_the_relay_although_a_flow_has_no_route`.

## With a link that is over or forbidden

- **Found by:** an independent tester of a35685f, clients part (`clients13-unusable-link-hides-small-relay`).
- **Symptom:** 9.82 MB from a 10 MB source never passed a 50 kB relay if the plan also had such a direct link.
- **Cause:** That link hid the relay from `limit_to_relays`. `FragmentSizer` found a size with a route, but doubled it until the
  endpoints could store the overhead, which overshot the relay. A pass could be overshot likewise.
- **Fix:** If the doubled size has no route and the smallest storable size has one, the source takes that.
- **Failed attempt:** At first a route for one fragment sufficed, so a short direct pass still stranded the rest (`clients14-short-pass-hides-small-relay`, by an
  independent tester of 97fd3c9). Passes that are too few for the submission no longer count, also after the size was halved to find a route.
- **Cost:** Up to two route searches for a submission that nearly fills an endpoint, and a second sizing for one whose planned size has no route.
- **Test:** `test_fragments_fit_in_the_relay_although_a_direct_pass_has_ended`.
- **Open:** If no size fits, such a link still makes the source accept the submission, which then waits like any other without
  a route. A refusal by time would be the node's alone, which is the failed attempt above, and a plan update can add a route.
  Nothing else was tried. The test is `test_submission_that_only_an_ended_pass_could_carry_is_refused` (xfail).
