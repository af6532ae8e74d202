# A 300 kB relay passes 269 bundles instead of 280

- **Found by:** the tests' history (K36). The case was removed in 21bfef5, when it began to fail.
- **Symptom:** The relay holds 28 bundles, and is filled ten times over a 300 s link. Several rounds store 26.
- **Cause:** The sender cannot react within the contact, so the quotas' sizes and start times decide.
  The linear program rounds the 63 s for which a copy stays to whole vertices. It plans a full store every 54 s, so every
  second round is refused. Up to four bundles of a round also wait for aggregation, and take space from the next.
- **Failed attempts:**

  | Change | 290 kB | 300 kB | 305 kB | 400 kB |
  |---|---|---|---|---|
  | None | 259 | 269 | 279 | 368 |
  | Quotas leave one bundle free instead of two | | 278 | 274 | |
  | A relay that is over half full does not wait for a fuller block | 262 | 271 | 280 | 370 |
  | Every block is signalled at once | 267 | 278 | 280 | 377 |
  | Round a copy's stay up | 211 | 218 | 217 | 298 |
  | Twice the vertices | 157 | 167 | 163 | 159 |
  | Four times the vertices | 352 | 360 | 370 | 160 |

  With the stay rounded up, the rounds fit until the relay's first signal returns, and then nearly stop. The likely
  cause is that credit permits one store per round trip. The results near 160 were not traced. A fix probably needs
  finer vertices at such a relay, and credit that yields to paced quotas.
- **Open.** `test_small_relay_forwards_many_times_its_storage_in_one_contact` has the case again, as an
  expected failure.
