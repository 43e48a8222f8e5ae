# Waiters missed a barrier that a put had opened

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** After `put step/open 1`, new participants passed, and those that already waited did not.

**Cause.** Since the [fix for resets](package-barrier-reset.md), the packages watched only the count of arrivals.

**Fix.** A wait that lasts 1 s also watches `NAME/open`, from its arrival.

**Rejected.** One watch of the range between both keys would deliver every arrival to every waiter.

**Cost.** A second watch for such a wait, and up to 1 s until a put is noticed.

**Test.** `TestPutOfOpenKeyEndsWait`, `test_put_of_open_key_ends_wait`.
