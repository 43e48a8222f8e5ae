# Two servers of a Python test could get the same port

**Found by** a developer (a model) that read the harness. No test was seen to fail.

**Cause.** `find_free_address` released its port before the server bound it. Linux selects among 7,058 ports, and 9 of 100,000 consecutive calls returned the same one. Most tests need two or more.

**Fix.** The port stays in `TIME_WAIT`, which excludes it from that selection but admits a listener with `SO_REUSEADDR`.

**Test.** `test_free_addresses_are_distinct`.
