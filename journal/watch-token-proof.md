# A proxy's change of upstream ended watches with an expired token

**Finder.** A tester (a model) that wrote none of the code.

**Symptom.** An open stream outlives the expiry of its token. But with `--auth-token-ttl 2s` and no fault, the watches of 4 of 8 idle proxies
ended with `Unavailable` within 30 s. Those 4 had rebalanced. Only a failover was documented to do that.

**Cause.** A proxy subscribes again on each new feed, and its new upstream could not tell an open stream's token from any other expired one.

**Fix.** The reply to a subscription has a *token proof*: 16 bytes of an HMAC of the token, with the signing key. The proxy keeps it with that one stream,
and sends it with the stream's later subscriptions. It waives only the expiry. Signature, user, password and permission are checked as before, after a read barrier.
A rack proxy passes proofs on in both directions. The token of a certificate gets none, because a lending proxy renews it.

| Alternative | Why not |
|---|---|
| Trust the proxy's statement that the stream is open | Any client can open a feed, so an expired token could watch again |
| Use the token periodically | It would stay valid for all other calls too |
| No rebalancing while such a watch is open | A failover would still end it |

**Cost.** One HMAC and up to 19 bytes in each direction per subscription with a token, and a second HMAC after the expiry. No log entry changes.
A client that opens a feed itself with a valid token can keep the proof, and watch until that token is revoked, as it could by keeping a stream open.
Earlier releases ignore the field, so a watch that was created through one, or that moves to one, still ends.

**Tests.** `TestResubscriptionOutlivesTokenExpiryButNotRevocation`, `TestFeedAcceptsExpiredTokenOnlyWithItsProof`. In the tester's case, 0 of 8 watches ended.
