# The copy of a block displaces the last fragment of its own product

Open. In the last round trip of a lossy link's last useful pass, the first copy of a block [precedes other blocks](../whole-products.md).
If those hold the rest of the same product and no longer fit, the product is certain to be lost, where it had a chance without the copy.

| Product on a pass of 22.2 MB, at 0.1% loss | Delivered in 10 seeds, without copies | With |
|---|---|---|
| 20.5 MB | 10 | 10 |
| 21.0 MB | 7 | 10 |
| 21.5 MB | 4 | 0 |
| 21.9 MB | 3 | 0 |

The copy should yield to the waiting fragments of its submission, which the LTP session does not know.

Test: `tests/protocol/test_last_pass_repairs.py`, an expected failure.
