# Open: `passes` releases a needed spare that the own sample loses

- **Found by:** an independent test, answers part.
- **Symptom:** After the release, one lost pass makes a product late. With another `seed`, the spare is kept.
- **Cause:** `ReleaseSearch.list_costly_losses` adds each loss to the own sample, which keeps its random damage. A spare that
  this sample has lost helps neither with nor without the release.
- **Expected failure:** `test_only_spare_pass_is_not_released` in `tests/tuner/test_advice_limits.py`.
