# Product selection held products whose airtime nothing else used

- **Found by:** an independent test of aabbd0fe, protocol part: `protocol-policy-backlog-holds-other-flow` and `protocol-distant-overload-expires-products`. Regressions from 0.4.0.
- **Symptom:** None of 100 files arrived beside an idle Ka link, because a policy confined another flow to X band. An overload among three
  disconnected nodes made 14 of a rover's 15 images expire.
- **Causes:**
  - All products of a destination counted against all links, whatever their policies.
  - One flag for the whole plan replaced the upper bound by an estimate with 80 minutes of margin, also on loss-free hops.
  - Under a real overload, that margin held each product without it, even if the selected ones could take a later pass.
  - Bulk counted all normal bytes against its windows, although those can have later ones.
- **Fix:** Products compete only with those of the same priority, policy and usable relays, against the windows that they may use. Only the upper bound
  starts a selection. A product that fits that bound and displaces no selected one is sent. The margin counts only lossy hops.
- **Same mistake:** The excess over a quota and a quota's margin read the same flag. It now names the senders and destinations that share a full link or
  store with the excess. Beyond 32 times the volume, the next selection was due only at the last expiry; its period now follows the bytes that fit.
- **Failed attempts and cost:** [Delivery before deadlines](../delivery-before-deadlines.md#product-selection).
- **Test:** The first three of `tests/protocol/test_delivery_precedence.py`.
