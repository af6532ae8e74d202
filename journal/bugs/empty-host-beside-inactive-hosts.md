# `resume` hung if a host lost its disk after the others had closed

**Found by** an independent test of 8896c97, recovery part: `recovery-lost-launcher-host-hangs-resume`.

**Symptom.** The empty host's node stayed at plan time 0, and `status` said `running`.

**Cause.** An unpaced run kept its epoch for an empty host. The other hosts were inactive, so no coordinator sent their logged frames.

**Fix.** The epoch continues only if all other hosts are active. Otherwise a new one restarts all nodes.

**Cost.** The other hosts' nodes are recomputed too.

**Test.** `test_empty_host_begins_an_epoch_unless_the_others_are_active`.
