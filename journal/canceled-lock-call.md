# A `Lock` call whose cancellation crossed its success kept the lock

**Open.** The fix below was [undone](confirmed-lock-deleted.md), because it gave a lock two holders.

**Found by** the lock benchmark, and measured by a tester (a model) that wrote none of the code.

**How it showed.** 2,000 `Lock` calls were canceled while their grants arrived. 398 to 734 of about 1,480 failed calls kept their locks until their leases ended.

**Cause.** The server forgot a call with its response, and ignored the `RST_STREAM` that arrived afterwards.

**The undone fix.** A connection remembers the successes of the last 10 to 20 s (`rpc.ReplyRevocably`). A reset that proves the caller's failure makes the call leave its key, as any failed call does.
No command is new, so it works at cluster version 5. The same workload then left 0 of 1,483 and 0 of 1,389 keys.

**Why a reset can be a proof.** HTTP/2 forbids a reset of a closed stream, so the peer had not processed the trailers. In grpc-go 1.83, `closeStream` runs once, either for the trailers or for the cancellation.
Only the second sends `CANCEL`, and `Invoke` returns its error even if it has already decoded the message. Three conditions limit the proof to that code:

| Condition | What it excludes |
|---|---|
| The user agent is grpc-go | Libraries that pass a message to the program before its status, as grpc-java's `onNext` does as far as we know. C-core's source was not checked, so it is excluded too |
| The peer has sent no `SETTINGS_ENABLE_PUSH` | An HTTP/2 proxy, which forwards the user agent, and whose resets we have not studied |
| The request's last frame has both data and `END_STREAM` | A generic forwarder on grpc-go, which streams both ways and passes on a message before its status |

A program that calls `Lock` through a hand-written server-streaming descriptor, and acts on the message of a call that then fails, is outside the proof.

**What cannot be fixed.** In each pair the server sends and receives the same bytes. A deletion in the first schedule gives two holders, so the key stays in the second too.

| The caller holds the lock | The caller got an error |
|---|---|
| It reads the response, its connection ends, and it renews on another | Its connection ends before it reads the response, and it renews on another |
| Its library delivers the message, and it cancels before the trailers | It cancels before the message |

Calls over JSON have no reset, and are like the first pair. The packages use `Acquire` with an epoch, and have neither case.

**Cost.** A map entry per grant for up to 20 s, about 12 MB at 10,000 grants a second by estimate.

**Tests.** Expected to fail: `TestKnownIssueCanceledLockCallKeepsLock`, `TestKnownIssueLockCallOnLostConnectionKeepsLock`.
