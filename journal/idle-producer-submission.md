# An idle producer's submission failed at a failover

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A third of 30 idle producers got an unknown outcome when a follower froze.

**Cause.** With generated IDs, `since_revision` was the last revision that the client had seen. The repetition was refused as compacted, which left the first attempt in doubt.

**Fix.** Both packages read the current revision, unless a submission that started within the last second has succeeded.

**Cost.** One more read for a producer that submits less than once a second.

**Test.** `TestIdleProducerRepeatsLostSubmission`, `test_idle_producer_repeats_lost_submission`.
