# Go's GetStream had no failover and no new login

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** It failed after 15 s at a frozen replica, and at once after a revocation of tokens, while `Get` succeeded.

**Cause.** Only the opening of the stream was repeated, and that needs no answer.

**Fix.** The request is repeated like any read until its first response has arrived.

**Cost.** None. An error after that response still ends the stream.

**Test.** `TestStreamedReadIsRepeatedUntilFirstResponse`.
