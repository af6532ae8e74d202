# The best of three runs depended on their order

- **Cases:** `results-compare-depends-on-argument-order`.
- **Found by:** an independent test of 8896c97, results part.
- **Symptom:** Two of six orders of the same runs gave another verdict. `sweep` shared the code.
- **Cause:** One pass looked for a maximum, but a comparison with thresholds is not transitive.
- **Fix:** Every pair is compared, and the candidates that no other beats are kept.
- **Failed attempts:** None.
- **Cost:** The number of comparisons is quadratic in the variants.
- **Test:** `test_best_runs_do_not_depend_on_the_argument_order`.
