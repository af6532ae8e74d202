# Thousands of mirrors per host never connected

**Found by** a run with 10,000 nodes ([scale-out](../scale-out.md#10000-nodes)); known bug K4.

**Symptom.** With about 2,500 mirrors per host, a paced run never started, and the preflight did not refuse it.

**Cause.** Each node gave up after 5 s and retried within 0.5 s. The server forked a process for every attempt, so the handshakes shared the
cores until all timed out. Every waiting thread of the daemon woke for each free slot of the server's queue. The preflight ignored mirrors.

**Fix.** Retry delays, with jitter, and the timeout grow with the number of mirrors on the host. The server runs eight handshakes at a time,
and one daemon thread waits on its queue. The preflight counts each mirror's tasks, memory and disk, also on hosts without nodes.

**Measurements.** 2,500 threads each opened two sessions on one daemon, which had one core of a busy machine.

| Version | Finished threads |
|---|---|
| Fixed delays and timeout | 6 in 100 s |
| Backoff alone, which was not enough | 466 in 200 s |
| The complete fix | 433 in 91 s, at a steady rate; the run was ended there |

Eight threads alone finished at about 7 per second on that core, so the server now works at about two thirds of its capacity under
the burst.

A whole run of dd7be1a, compiled, had 1,500 nodes on one loopback daemon and all their mirrors on another: 750 pairs, with 1,500 bundles
in a plan of 20 s at `--speed 1`. The two shared 20 cores of a machine with a load average of 60 to 70. The preflight gave no warning.

| Seconds | State |
|---|---|
| 12, 37, 56 | 16, 532 and 1,055 mirrors are complete |
| 76 | All are complete, and the clock runs; about 19 GB of memory and 9.9 GB of disk |
| 96 | The plan has ended, and the nodes close |
| 140 | Exit status 0: all bundles are delivered, the audit has passed, and the hosts have deleted the stores |

That is one run.

**Later** (known bug K107), sessions became threads of a few workers, which replaced the limit on handshakes ([paced-recovery](../paced-recovery.md)). `stress` with 2,800 nodes then ran on three
eight-core VMs, one of which had 2,520 mirrors in 40 workers and 587 MB. The clock ran within 56 s of the command, clients were served, and the audit passed. That is one run, without faults.

**Cost.** After a failed attempt, a node waits about 5 ms per mirror on that host: 12 s with 2,500.

**Tests.** `tests/emulator/test_mirror_startup.py`, `test_host_that_cannot_hold_its_mirrors_is_refused`.
