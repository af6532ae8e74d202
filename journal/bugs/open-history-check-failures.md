# Two open failures of the history check with `--commands`

Neither has an expected failure, since a seed does not fix the timing.

- **No rejoin** (`--daemons 3 --commands --failover 5 --faults 60 --seed 771303`, one of two runs): One host was destroyed and a second failed, so epoch 8 had
  one host. The second was deactivated 7 s later, but no epoch followed within 120 s, and no daemon logged a reason. The cause is unknown. The check ended before it compared the histories.
- **Also seen** in the other run of that seed, at a load average above 200: one failover served clients 19.8 s after the timeout, of which the supervisor's start
  took about 13 s; and the launcher printed the state `failed` once, although the run continued.
