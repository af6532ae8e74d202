# A product that exceeds its quota can cost a feasible plan a product

Open. On a contended plan, a product [may exceed its quota](../whole-products.md), so that one relay receives all of it. That gains a point with outages.
Three of 4,200 random product plans, all without loss, deliver everything without the rule (`RouteAssignment._measure_next_fragment`) and 90% to 95% with it.
The likely cause, which no ledger has confirmed, is that the excess overloads that relay.

Test: `tests/protocol/test_quota_excess.py`, an expected failure.
