# Any user could end a lease without keys

**Found by** a reader (a model) of the manual, which described it as etcd's behavior. A test then reproduced it.

**Symptom.** A user who knew the ID of another's empty lease could revoke it, or attach a key that made its renewals fail. The packages keep all locks of a client on one lease, which is empty between them.
Raising its epoch and binding it to a process needed no permission either.

**Cause.** A lease's keys alone decided who may use it, and every user may write all of no keys.

**Fix,** from cluster version 6. A lease that is granted under auth records a hash of its user's name. Another user, except root:

- may attach only keys that the owner may write, with any command. For `AcquireAny` that covers each name of the set;
- may revoke, bind or raise the epoch of an empty lease only if both may write some key.

A renewal by another user harms nobody, so it has no new check and reads no further memory. Leases from before auth or version 6, imported ones and those of a deleted user have no owner. A proxy forwards each worker's own user.

| Option, by reasoning | Verdict |
|---|---|
| Only the owner may use a lease | Breaks a transfer to another user's lease, a cleanup under another user, and a lease that root grants for a worker |
| The owner may always renew | A user who has lost a permission would keep its locks |
| Refuse the revocation of an empty lease to all others | A user with a common key attaches it first, as a transfer does, and may then revoke. It would only break the `Close` of a worker that was handed its lease |
| A key that another user attached gives no right to revoke | It would close that gap, but such a worker could never revoke its lease |

**What remains.** Users with a common writable key can end each other's empty leases, and every writer has one in common with root (`TestKnownIssueUserWithCommonKeyEndsLeaseWithoutKeys`).
A lock's guard, the key `NAME`, is attached without a check of the owner.

**Cost.** 8 bytes per owned lease, in memory and in a snapshot, and one more memory read for a leased put or a lock command of a user other than root. That was not measured.
A program in which one user grants leases for another with further permissions must give the first user those permissions too.

**Tests.** The comparison with etcd, `TestAuth`, now predicts this one refusal from etcd's state, and requires it. `TestOtherUserCannotEndLeaseWithoutKeys`, `TestUnrelatedUserCannotUseLeaseWithoutKeys`, `TestOtherUserAttachesOnlyKeysThatOwnerMayWrite`, `TestLeasesStayUsableByOtherUsers`, `TestSharesWritableKeyMatchesCanWrite`.
