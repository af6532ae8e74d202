# Where the time goes

**Question for a borrowed machine.** Where does the time of a whole 1,000-node week go, and how far is it from the limit?
The development machine is never idle for the five minutes of one run, so one 32-core machine answers this.
