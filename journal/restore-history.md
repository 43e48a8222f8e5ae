# History never changes silently

## Problem

Four cases on real processes of release 0.4 showed two holders or a repeated token, each with a control that passed:

| Case | Result |
|---|---|
| A lock is lost after a backup, which is then restored | Its token passes the fence again |
| A lock is granted after a backup, which is then restored | The restored cluster grants it too: 20 s of overlap |
| An empty cluster starts at the same address | Proxies and waiters follow it, and get token 3 beside the holder |
| All disks return to older copies | A running proxy hands out the same tokens twice |

## Locks in a restore

Contenders are deleted, other leased keys get new revisions, leases become unrenewable, and a delay in log time follows.

- **Renumbering contenders** instead of deleting them was rejected. A stock waiter waits only for keys below its old token, so it would pass its predecessor.
- **Deleting all leased keys** was rejected. Kubernetes' events and many caches are leased data.
- **One new revision for all leased keys** was rejected. Clients order queues of their own by create revision, so each former create revision gets its own.
- A key that is data although it has the lease of its name is created without the lease first. Otherwise it would come back as a contender.
- **The delay** cannot come from the leases in the backup alone, because the holders that matter started later. The cluster so keeps the longest TTL of a lease that was ever renewed or held a contender.
  That costs a renewal one comparison with a field of the machine. Counting every lease would give each Kubernetes cluster the maximum, for its events with a TTL of an hour; only data from etcd or from before version 5 pays that.
  The first version missed imports, whose state already has version 5: a try-lock with a TTL of 120 s got a delay of 30 s (`TestRestoreDelayOfImportCoversEveryLease`).
- **Unrenewable** is a flag in the lease's cache line, so a renewal reads no further memory. It cost the sixth inline key. `BenchmarkApply/renewals` took 148-262 ns before both changes and 156-303 ns after, in five alternating runs on a busy machine, which resolves no difference. In an image it takes the highest byte of the TTL, which leaves earlier versions' bytes and hashes unchanged.
- **The refusal** is `Unavailable` with a detail. etcd's Go client repeats a write only after one exact text, which would hide the cause, and only for a few seconds. So the text explains, and the packages sleep for the stated time plus jitter.

A complete `import` fails if its source changes, so it loses no history and keeps its locks. `--point-in-time` does lose history, and is a restore.
An export cannot know whether its backup was the last state, so it ends locks unless told otherwise. etcd has no unrenewable lease; a new lease ID has the same effect.

## Which cluster to follow

The earlier rule, a majority of the endpoints while the own cluster is silent, stays. It now applies only to a cluster that lists the own one as an ancestor.
A backup names its cluster by listing it as the last ancestor, so the file format is unchanged. The ancestors are not in the state hash, so a backup still has its cluster's hash.

- **An option to follow any cluster** was rejected, since it would be set once and forgotten. `restore --empty --former-cluster-id` moves all clients at once, and gives them rising tokens and the delay.
- **A proxy that saves its cluster** beside its session file was rejected. A restart is how an operator points a proxy at another cluster, and the file would not survive a reboot or a new container anyway. `--cluster-id` does.

**A missed fence.** Under nested `lock` commands, `put` [ignores the locks of other clusters](nested-lock-other-cluster.md), and a restored cluster has another ID.
So a process of a former holder that took one more lock wrote without its lost one. The locks of ancestors now apply (`TestLockOfFormerClusterFencesWriteUnderNewLock`).

## Rollback

The claim travels in the request of the existing probe. Release 0.4 ignores that request and answers, so no fallback is needed.

- A proxy presents its revision only if the upstream's status is below it. For a replica that is never the case without a rollback, so a connection costs no further round trip.
- A proxy forwards a client's claim and never adopts it. The alarm changes the verdict but not `/readyz`, because a claim [needs no credentials](anonymous-rollback-claim.md).
- The refusal is final in the client. Otherwise it would end as soon as other clients' writes had passed the missing revision, and watchers would resume across two histories.
- Detection is not prevention. A caller that connects only after the revision has passed its own notices nothing.

**A wrong first version.** The Go package took the revision of every response header. The `created` response of a watch repeats its start revision, so one watch of a future revision made the next reconnection report a rollback, for good.
`TestWatchOfFutureRevisionIsNoEvidenceOfRollback` failed with that version. From a watch, only events count.

## Tests that changed

Tests that replaced a cluster by an empty one and expected clients to follow now restore an empty descendant, and assert the same.
Tests that expected leased keys to keep their revisions in a restore expect new ones, or read at the first revision. The export's test passes `--keep-locks`.
`TestProxyServesAfterTrustOfDiskThatLacksItsWrite` required a proxy to carry on after it had seen a lost revision, which is now refused. It loses a lease grant instead, and so still covers the [gap in the session](proxy-session-rollback.md).
