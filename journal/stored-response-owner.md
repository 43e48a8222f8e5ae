# A stored response was repeated without credentials

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** On the batch protocol, a user sent a numbered transaction that read a key. After the user's deletion, the same number without a token returned the value again.

**Cause.** A further copy of a write needed only its session's secret, so that an applied write is not reported as rejected when its token expires during a failover.

**Fix.** From cluster version 4, an outcome with a range or a previous value is stored with its user's name. A copy without that user's valid credentials gets an error that starts with `quorate: the request was applied`. Other outcomes are repeated as before. A refusal and a no-op now carry their caller, because they can be such a copy.

**Cost.** If a token ends between a write that reads and its repetition, the client learns only that the write was applied. Before version 4 the outcomes have no name.

**Tests.** `TestStoredResponseIsNotRepeatedWithoutCredentials`.
