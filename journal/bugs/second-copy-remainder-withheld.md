# The last fragments of a second copy stayed at the source

- **Found by:** an independent tester of 97fd3c9, links part: `links14-second-copy-tail-withheld`.
- **Symptom:** After a lost direct pass, 3.6 MB of a 4 MB submission crossed a small relay. The rest expired at the source, although its pass had time and the relay had room. a35685f delivered it.
- **Cause:** The [rule for the excess of second copies](feasible-plans-lose-data.md) compared the whole submission with a pass, however little of it was left.
- **Fix:** It compares the submission's bytes from the next fragment on, or the size of the queue if that is less.
- **Cost:** Of the tester's 5,309 plans with second copies, 4 are better than with a35685f and 1 is worse; 24 were worse before. That one sends three submissions to a relay whose last pass cannot carry them.
  A fragment of another submission precedes the suspended block that would complete the first, so none arrives instead of one.
  Of the 2,600 wide, small, damaged and relay plans of the standard comparison, 1 is better and none worse. No audit failed.
- **Test:** `tests/protocol/test_second_copy_remainder.py`.
