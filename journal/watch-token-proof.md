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

## Shared subscriptions

Another such tester found that a watch still ended if an older stream, created through a rack proxy of `0f4185e`, had the same token and range.
The two share a subscription, which was resumed with the first stream's missing proof. A subscription now keeps the proof of any reply, and passes it to its successor on the next feed.
That proof only resumes active watches: a new watch still needs its own stream's. It costs 16 bytes per subscription. Test: `TestSharedSubscriptionResumesWithProofOfLaterGrant`.

## A paused lending proxy

That tester also paused a lending proxy until its token had expired. If its rack proxy changed its upstream meanwhile, its watches ended: a certificate's token has no proof, and its refusal arrived before the next token.

**Fix.** If the periodic renewal is overdue, a refusal closes the feed instead of the watch, until one token request has ended. The new feed is authorized as usual, so no replica accepts more than before.
The same check now covers the refusal of the proxy's own resubscription.

**Cost.** After such a pause, the proxy's other watches wait for that request, at most about 5 s, and a revoked watch ends as much later, without an event.

If the proxy resumes while all replicas restart, that request can fail, and the refusal then ends the stream with `Unavailable`: 2 to 4 of 8 streams ended so.
The [manual](../docs/watches.md#how-a-watch-ends) lists that error for a stopped replica or a missing quorum, and clients resume after it.

**Tests.** `TestPausedLendingProxyKeepsWatchWhenRackReconnects`, `TestPausedLendingProxyLosesWatchWithItsAccess`.

## A stream without a watch

That tester also found that a stream without an accepted watch before the expiry could not create one. A replica identified the caller at the first watch, and returned a proof only with an approval.

**Fix.** Within 0.5 s, a server has the token of such a stream verified, as for a watch that it then discards. A refusal for a missing permission carries the proof too.
A token that expires before that verification gains nothing, like one that expires while the stream's headers are on their way.

**Cost.** A map entry for 0.5 s per stream with a token, and one read barrier and upstream request if it has no watch by then.

**Tests.** `TestStreamCreatesFirstWatchAfterTokenExpiry`, `TestIdleStreamNeedsTokenThatWasValidAndIsNotRevoked`.
