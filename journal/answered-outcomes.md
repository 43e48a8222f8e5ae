# Answered outcomes filled the limit of stored outcomes

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** 40 proxies finished a burst of transactions with 7 KB responses. A failover then failed the only write of another proxy with an unknown outcome.

**Cause.** The limit counts each session's buffer, which shrank only when it wrapped.

**Fix.** Above an eighth of a limit, the write that acknowledges a session's outcomes also shrinks its buffer. The outcomes of a proxy's very last writes count until its next write, or for 10 minutes.

**Rejected.** Counting only the retained bytes leaves the memory unbounded.

**Cost.** Above that eighth, each burst allocates its buffer again.

**Tests.** `TestAnsweredOutcomesOfIdleProxiesDoNotFillLimit`.
