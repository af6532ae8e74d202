# An expedited bundle expired on the slower of two parallel links

- **Found by:** an independent test of 8896c97, protocol part. Cases: `protocol-parallel-link-expedited`.
- **Symptom:** A 1 MB bundle stayed on an 8 kbit/s link until it expired, while 19 MB of later bulk used a 2
  Mbit/s link to the same neighbor. The audit passed.
- **Cause:** Links were served in the order of their type names, and a session that was being radiated was
  invisible to the other links. `priority.interleaved` looked at one link.
- **Fix:** The fastest link is served first, and takes over a session that would arrive sooner on it. Lower
  priorities wait on all permitted links while an expedited block has unsent segments. `priority.interleaved`
  covers parallel links.
- **Failed attempts:** Taking over every block let a slow link with a longer delay start each of them, and so
  made all of them late. Such a link now keeps its block, unless that is expedited.
- **Cost:** A parallel link idles while another radiates the only expedited block. Runs of earlier releases
  that sent bulk in that time now fail the audit: 31 of 600 random plans, of which most had parallel links.
- **Later:** [Only bulk waits](parallel-link-idle-for-normal.md), and [delay and loss count](parallel-link-choice.md).
- **Test:** `tests/protocol/test_expedited_hops.py`, and the defect `ignore_parallel_links`.
