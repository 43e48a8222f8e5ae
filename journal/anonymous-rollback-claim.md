# A caller without credentials degraded the health verdict

**Open.** The fix below was [undone](unreported-rollback.md), because it hid real rollbacks.

**Found by** a reader (a model) of [restore-history](restore-history.md), which had accepted it. A test then reproduced it.

**Symptom.** Under auth, anybody who could connect claimed a future revision. The replica reported `degraded` and raised the critical rollback alert until it restarted.

**Cause.** The claim travels in the probe, which needs no credentials, because a proxy may have none and a client probes before it logs in.

**The undone fix.** Every such claim is still refused, but under auth it counts for the verdict and the metric only with valid credentials or a proof. The first other claim logs a warning.

- The packages send their token with the probe. A certificate was already there.
- A replica's status has an HMAC of its revision, under the key of the tokens. Each proxy keeps the latest one, passes it down, and presents it with its claim. It counts if its revision is above the replica's.

Requiring credentials alone was not built: a cluster whose workers all use proxies would not have reported a real rollback.

**Cost.** One HMAC per probe under auth, and 27 bytes in its response. A real rollback is only logged if all who notice it are proxies or password clients of release 0.5,
have a token from after a lost auth change, or are proxies that have not probed since the first lost write. A user can still make a false claim.

**Test.** Expected to fail: `TestKnownIssueClaimWithoutCredentialsDegradesHealth`.
