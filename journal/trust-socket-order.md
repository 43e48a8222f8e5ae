# `trust-disk` found no socket on a replica that answered

**Found by** a developer (a model), through `TestTrustDiskRefusesCopyFromBeforeRebuild`.

**Symptom.** Just after a start, `trust-disk` could report that the replica "accepts no request", although `/readyz` already answered. Several tests run the command at that moment.

**Cause.** A goroutine bound the socket, concurrently with the start of the client server.

**Fix.** The replica binds the socket before it serves clients or peers.

**Test.** `TestTrustSocketPrecedesFirstResponse` delays each `bind`, and failed in 5 of 5 runs before.
