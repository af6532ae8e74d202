# The stricter readers refused or misread files that had loaded

- **Found by:** an independent tester of 8b85335, inputs part
  (`inputs2-access-heading-suffix-becomes-node`, `inputs2-ccsds-titles-lose-loss-column`).
- **Symptom:** `Svalbard (X band)` became a node, repeated titles were refused, and `Contact Start
  (s)` no longer selected the CCSDS layout.
- **Cause:** The fixes for headings and for the CCSDS layout matched too literally.
- **Fix:** An annotation, repeated titles with no text before them, and a line with an interval
  cause warnings. CCSDS titles match without punctuation.
- **Failed attempt:** Cutting the heading at its first bracket crashed on `ISS (ZARYA)-To-Svalbard`
  (`clients3-access-heading-crashes`, by an independent tester of ab4fc20). Only the last name is
  cut, and not if it also starts a heading.
- **Cost:** None.
- **Test:** `test_further_text_of_one_pair_causes_a_warning`,
  `test_ccsds_titles_match_without_punctuation`.
