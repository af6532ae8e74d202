# Slow failovers in the history check with `--commands`

They have no expected failure, since a seed does not fix the timing.

- **Seed 771303,** at a load average above 200: one failover served clients 19.8 s after the timeout, of which the supervisor's start
  took about 13 s; and the launcher printed the state `failed` once, although the run continued.
- **Slow failovers** (`--daemons 3 --commands --failover 5 --faults 60`, uncompiled, at load averages of 60 to 80 on 32 cores): Two of three later runs failed only
  `failover-time`, whose limit is 10 s. Seed 881404 had one failover of 15.9 s. Seed 771303 had at most 7.2 s before the fix of the missing rejoin, and one of 10.6 s after it.
  The medians were 4.4 to 4.5 s. The cause was not traced.
