# HDTN delivered nothing to service 2047

- **Found by:** an independent tester of 4ee862d, answers part: `answers8-hdtn-service-2047-delivers-nothing`.
- **Symptom:** `tune --target hdtn` exited with 0, and HDTN delivered 0 of 3.
- **Cause:** `bpreceivefile` takes every bundle for service 2047 as a ping.
- **Fix:** The export gives that application the service 2046. Each application has a node number of its own, so no two can collide.
- **Cost:** None.
- **Test:** `test_hdtn_application_avoids_the_echo_service` in `tests/tuner/test_export.py`.
