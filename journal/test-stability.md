# Intermittent test failures

## A stalled run reported no lag

`test_maximum_lag_survives_a_host_restart` paused a node for 1 s, and once read a maximum lag of
1.2 ms. In 24 repetitions it read 959 to 1,002 ms, but `status` showed at most 3 ms during every pause.

Lag was measured only when an event ran. The test's bundle arrived within the time that the paused
node had already promised, so the test passed only if some overdue event was committed between
SIGCONT and SIGKILL. Without the SIGCONT, 6 of 6 runs reported 0.7 to 2.8 ms.

| Option | Result |
|---|---|
| Submit later, so that an event is always overdue | Not tried: a stalled run would still show no lag |
| Sample the safe time against the wall clock with each status update, and store each growth of 2% | Chosen: 1,022 to 1,169 ms in 8 runs without the SIGCONT; 1.8 to 5.3 ms in 3 undisturbed runs |

## The other tests

The suite was repeated from fresh clones: with 8 workers on 2 cores; with pauses of up to 3 s between
a test's lines and syncs of up to 1.5 s; and with delays of up to 0.4 s before system calls.

| Failure | Cause | Change |
|---|---|---|
| The README's `tune` exited with 1 | Its 20 s budget ended before the first replay | The README sets no budget, and its test only derives the settings; the tutorial's test runs the search |
| "not a run directory" | A client waits 10 s, and `run` took longer to start | The fixture waits for the directory |
| No bundle was handed over | Its lifetime was 2 s of wall time | The receiver opens first, and the lifetime is 10 s |

Reading found more that never failed: ports released before their server bound them, a paced plan
that left 24 s for three restarts, a sleep in place of a wait for child processes, and Hypothesis's
200 ms deadline.

A paced run follows the wall clock, so a few tests must still act within a window. The shortest is
2.8 s, and none contains the start of a command.

## A stall after a scripted crash

With all three kinds of delay at once, the power loss test timed out in 1 of 3 runs, and no stack was
captured. A deadlock with the same symptoms was later reproduced and fixed;
[fork-deadlock.md](fork-deadlock.md) separates what is proved from what is inferred.

## CI time

On 2 cores of a busy machine, one run each:

| State | Wall time |
|---|---|
| Before | 544 s |
| Numba's cache filled once, two workers per core, one worker per module | 507 s |
| Also no bytecode compiled at installation, and lint during the demo | 400 s |

Compiling with `-O0` in CI would cut the build from 166 to 123 s of CPU. It was rejected, because CI
would no longer test the modules that users get.

### At 2,050 tests

CPU seconds on a machine with a load of 50 to 90 on 32 cores, one run each:

| Cost | Before | Change | After |
|---|---|---|---|
| Start and exit of a process that loads Numba, Polars and Arrow | 1.6 | No garbage collection at exit; higher thresholds alone gained 0.1 | 1.0 |
| Lowest versions | 186 | The tutorial in place of the README's search of 388 replays; no isolated build | 83 |
| The README's commands | twice, interpreted | Once, on the compiled build | |
| Protocol and emulator tests | 113 interpreted and 85 compiled | Compiled only; `make test` still runs all on the source | 85 |
| Numba's kernels for the source tree | 15 | Copied from the installation | 0 |
| `check` of `relay-overflow` in a test | 36 | Traffic for 1 h | 4 |
| The build | 317 | None. A wheel at `-O0` took 222, but is not what users get. | 317 |

`NUMBA_OPT=0` gained nothing (14.3 against 15.0 s) and made most kernels uncacheable. The two
installations cannot overlap, because both build in the source tree. The fault tests of `cluster` are
the largest part that remains, and their workloads are unchanged.

The slow `check` was a fault of the product. The path bound ran all its 800 rounds over 2.9 billion
path rows without converging, and lowered nothing. It now stops after 400 million. Of 111 congested
plans of `compare_routing.py`, one exceeds that, and its bound equals the flow bound.

After these changes, one run of `.ci/run` from a fresh clone on 2 cores passed in 872 s: 246 for the
installation, 171 for the compiled tests, lowest versions, linters and demo, and 454 for the other
tests. It used 1,454 CPU seconds, 220 of them in orphaned processes, and so missed the aim of 1,140.
