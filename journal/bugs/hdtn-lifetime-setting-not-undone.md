# `tune --target hdtn` took a lifetime setting for a requirement

- **Found by:** an independent tester of the fixes after 4ee862d, answers part
  (`answers8-hdtn-setting-lifetime-called-required`).
- **Symptom:** With `[settings.flows.f] lifetime = 15` and a deadline of 100 s, the command exited with 3
  and advised to "relax the required lifetime". The other targets undo the setting.
- **Cause:** HDTN's model gives all flows the longest lifetime. It wrote that into the plan and removed
  the settings, so the search saw no override. A lifetime that the search or a remedy changed later
  applied to one class in the trials, but to all flows in the export.
- **Fix:** A setting that shortens a lifetime stays a setting. Each trial merges the lifetimes again,
  after its own settings.
- **Cost:** None measured.
- **Test:** `tests/tuner/test_hdtn_lifetimes.py`.
