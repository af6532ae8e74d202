# Wrong figures on the pages

- **Cases:** `pages-wrong-figures`.
- **Found by:** an independent test of 8896c97, pages part.
- **Symptom:** (1) The cursor showed a wrong time after zooming out. (2) The network's "Whole run"
  was below the table of links. (3) `1d` sorted before `2h`. (4) A stopped run had a later end than
  `run` stated, and a bound on traffic that was never offered. (5) A sweep gave no delivery a
  latency of 0, and (6) merged variants with long labels.
- **Cause:** (1) The requested range was read, which Plotly clamps. (2) Bins end with the time axis.
  (3) Only columns of formatted quantities were parsed. (4) The page used the furthest node, and the
  whole plan. (5) 0 stands for no delivery. (6) The shortened label was the key.
- **Fix:** (1) The drawn range is read. (2) Totals come from the summary. (3) Every cell is parsed,
  in every spelling of a setting. (4) The stop time, and the flows up to it. (5) No point. (6) Equal
  labels are numbered.
- **Failed attempts:** None.
- **Cost:** A stopped run's page computes two bounds.
- **Test:** `test_cursor_shows_the_drawn_time_after_zooming_out`,
  `test_whole_run_includes_transmissions_after_the_time_axis`, `test_any_column_sorts_by_value`,
  `test_page_of_a_stopped_run_has_its_stop_time_and_offered_traffic`,
  `test_charts_separate_long_labels_and_omit_the_latency_of_no_delivery`.
