# A client's file was fragmented for a path that it could not take

- **Cases:** `connectors-client-fragments-for-unusable-path`.
- **Found by:** an independent tester of 8896c97, connectors part.
- **Symptom:** A file of 900 kB waited for a route beside idle passes of 480 kB, because the only
  wider path had ended or was forbidden.
- **Cause:** The fragment size came from the widest path of the whole plan, without time, lifetime
  or policies.
- **Fix:** The source searches for a route for that size, in the plan that it knows, within the
  lifetime and the policies. If there is none, it halves the size until there is, and takes a
  quarter of that. The search ignores other traffic, so a wide pass that exists but is too small for
  all fragments is not detected.
- **Failed attempts:** None.
- **Cost:** One route search per submission above 512 bytes.
- **Test:** `test_size_is_reduced_only_if_the_wide_path_is_unusable`,
  `test_file_arrives_through_short_passes_after_the_only_wide_one`.
