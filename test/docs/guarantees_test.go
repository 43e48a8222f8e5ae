package docs

import (
	"strings"
	"testing"
)

// promiseTests states each promise of docs/guarantees.md in full, and then the smaller ones. An element is a directory
// under test/ or internal/, followed by the names of its tests that are aimed at the promise, without the prefix Test.
// A checker runs on the history of every scenario of the fault suite.
var promiseTests = [][]string{
	// Durability. A write or renewal is acknowledged only after a majority has synced it. It survives a minority
	// crashing, being cut off or returning with an old, empty or damaged disk, and a power loss on all replicas.
	// Checkers: `durability`.
	{"fault",
		"KillAnyTwo",
		"KillAllFive",
		"PowerLoss",
		"OldEmptyAndDamagedDisks",
		"LostDiskFormsNoQuorumWithLaggingReplicas",
		"StalledDisks",
		"FullDisks",
		"IOErrors"},
	{"wal", "RecoveryAfterCrashAtEveryOperation"},

	// Linearizability. Reads, writes and transactions are linearizable. So are LeaseTimeToLive and the start of a
	// watch from revision 0. No write is executed twice. Checkers: `linearizability`, `revisions`.
	{"fault", "LeaderFrozenFor12Seconds", "LeaderFrozenBriefly", "MembershipChangesAndLeaderTransfer"},
	{"sim", "DelayedAcknowledgementsDoNotConfirmLaterRead"},

	// Revisions. Every change gets a unique revision, above that of every change acknowledged before it was sent. A
	// transaction is one change. Checkers: `revisions`.
	{"differential", "KVLeaseAndWatch"},

	// Watches. A watch from revision R delivers every change in its range from R on, once and in order, with each
	// revision in one response. Otherwise it is canceled with a compact_revision above 0, or its stream ends with an
	// error. It can resume on any replica or proxy. Checkers: watch-completeness.
	{"test/watchsim", "RandomSchedules"},
	{"test/watch", "CatchUpAndCompaction"},

	// Slow watchers delay neither writes nor other watchers, and hold bounded memory. Checkers: watch-completeness.
	{"fault", "StalledWatchersAreCutOffAndResume"},
	{"test/watch", "SlowWorkerIsCutOffAndDelaysNoOther"},
	{"rpc", "StalledStreamBoundsSenderAndSparesOtherCalls"},

	// Expiry. Keys expire only through a committed delete, and never before the TTL has passed since the last
	// acknowledged renewal was sent. Checkers: early-expiry.
	{"sim", "WallClockJumpChangesNoExpiry"},

	// Abandoned leases expire. They do so whenever writes commit, however slowly. Elections and restarts do not
	// reset a TTL. Time in which nothing can commit or be applied is not charged, beyond about the first half of an
	// election timeout. Checkers: late-expiry.
	{"fault", "StalledDisks", "ConstantLeaderTransfers"},
	{"sim",
		"DowntimeIsNotChargedAndDoesNotResetTTL",
		"SlowNetworkElectsExpiresAndRepairs",
		"StalledApplyIsNotChargedToLeases"},

	// Live leases survive. A worker that can reach a working replica, and moves to it in time, keeps its lease.
	// Checkers: live-leases.
	{"fault", "StreamsOnCutOffReplicaEnd"},
	{"test/watch", "ReplicaFailureCostsNoEventAndNoLease"},

	// Overload. Excess requests wait or are refused, no live worker loses its lease, and service returns to normal
	// afterwards. Without a host proxy, that holds up to three times the capacity.
	{"test/overload",
		"BurstAtRackProxyLosesNoLease",
		"BurstAtReplicasBehindProxiesLosesNoLease",
		"BurstOfDirectClientsLosesNoLease",
		"BurstOnNarrowLinkLosesNoLease",
		"BurstOfRackProxyClientsLosesNoLease",
		"BurstOfDirectClientsOnNarrowLinkLosesNoLease",
		"LargePutsOnNarrowLinkLoseNoLease",
		"SmallCallsOnLinkThatDropsPacketsLoseNoLease",
		"LockBurstOnThrottledReplicasWithManyCoresLosesNoLease",
		"HandshakeBurstOnThrottledReplicasWithManyCoresLosesNoLease"},

	// Locks. A lock has at most one holder at any revision, among the forms that exclude each other. Unless its key
	// is deleted or its lease revoked, the next holder starts only after the release or the holder's deadline.
	// Checkers: lock-exclusion, lock-responses.
	{"clients", "LockService", "LaggingReplicaDoesNotGrantLostLock"},
	{"sim", "SeedsWithCoordination"},

	// Order of arrival. The oldest contender is granted as soon as the lock is free, and no try-lock passes a waiter
	// of Acquire. Checkers: arrival-order, `grants`.
	{"sim", "SeedsWithCoordination"},
	{"test/proxy", "WaitReturnsRevisionOfGrant"},

	// Notice. Each renewal reports the earlier losses of its lease's locks. A broken lock ends at its release, or
	// when its notice has passed. Checkers: loss-revision, late-break.
	{"sim", "SeedsWithCoordination"},
	{"test/proxy", "WaitReturnsOnlyForIntactGrant"},

	// No orphaned locks. A call of package `client` that fails leaves no lock, and neither does an earlier attempt
	// of a call that was repeated through a proxy. No Acquire takes effect after RaiseEpoch, and a canceled call of
	// the Lock service leaves its queue. Checkers: orphaned-locks.
	{"clients", "LibraryLeavesPausedReplica", "CallsThatTimedOutOnPausedReplicaHaveNoEffect"},
	{"fault", "RandomFaultsWithProxyFaults"},

	// Fencing. The token grows from holder to holder, and a transaction conditional on it fails once the lock is
	// lost. Checkers: `fencing`.
	{"e2e", "BackupUnderLoadRestoresTwiceWithoutRepeatingTokens"},

	// Shares and groups. The holders of a semaphore never exceed its capacity, an exclusive holder is alone, and
	// nobody passes an earlier contender that does not fit. A group is granted whole. AcquireAny gives a free name
	// to its oldest waiter. Checkers: `capacity`, `groups`, any-lock, arrival-order.
	{"fault", "PrimitivesUnderFaults"},
	{"sim", "SeedsWithPrimitives"},

	// Work queues. An item has one claim at a time, each with a higher token. Unless a user deletes it, it is
	// completed once or becomes a dead letter. A repeated Submit with since_revision adds it once. Checkers: `jobs`,
	// `claims`.
	{"fault", "PrimitivesUnderFaults"},
	{"sim", "SeedsWithPrimitives"},

	// Barriers and counters. A generation opens at the stated number of distinct participants, and stays open. Add
	// is linearizable, and is executed at most once. Checkers: `barrier`, `counter`.
	{"fault", "PrimitivesUnderFaults"},
	{"sim", "SeedsWithPrimitives"},

	// Suspension and release at exit. A suspended holder resumes only if it has had no successor. A bound lease is
	// not revoked while one of its processes runs. Checkers: `capacity`, lock-exclusion, early-expiry.
	{"fault", "PrimitivesUnderFaults"},
	{"clients", "LeaseEndsOnlyWithLastOfItsProcesses"},

	// Minority. A minority refuses or times out writes, renewals and linearizable reads, and never serves them
	// stale. That includes a leader that wakes from a pause. Checkers: minority-refusal.
	{"fault", "LeaderIsolated", "SplitTwoFromThree", "OneWayPartitions", "LeaderFrozenFor12Seconds"},

	// A flapping or half-connected follower does not disturb the leader.
	{"fault", "FlappingFollowerDoesNotDisturbLeader", "BridgePartition"},

	// A cut-off replica ends its watch and keepalive streams.
	{"fault", "StreamsOnCutOffReplicaEnd"},

	// A waiting cluster says why, and trust-disk ends the wait.
	{"fault", "TrustDiskAfterPowerLossWithMemberDown"},

	// The same command restarts a replica, whatever happened to its disk.
	{"e2e", "SameCommandRestartsReplicaWhateverHappenedToItsDisk"},

	// An old disk and its witness are detected after a run on another machine.
	{"e2e", "OldDiskIsDetectedAfterRunOnSecondMachine"},
	{"sim", "WitnessThatMissedUnanimousElectionIsRevoked", "WitnessThatMissedTrustedRunIsRevoked"},

	// Once a replacement is verified, the member's former process never counts again, whatever its address.
	{"sim", "FormerProcessCountsTowardNoMajority", "FormerProcessIsNotVerifiedAgain"},
	{"raft", "ExhaustiveSearch"},
	{"peer", "ProcessAtMemberAddressDisplacesAnother"},

	// Lost disks never revive an earlier membership, or stop the current members.
	{"e2e", "LostDisksDoNotReviveEarlierMembership", "FoundersWithLostDisksWaitForLaterVoters"},
	{"raft", "ExhaustiveSearch"},
	{"peer", "RemovalIsBelievedOnlyOnNewerEvidence"},

	// A rolling restart fails no request of a client that lists several endpoints, except a call that still waits
	// after one second.
	{"e2e", "RollingRestartUnderLoadFailsNoRequest"},

	// Members change under load, and a change that would lose the quorum is refused.
	{"e2e",
		"GrowFromThreeToFiveUnderLoad",
		"ReplaceLeaderMachineUnderLoad",
		"MembershipRefusals",
		"RemovalRightAfterAnotherVoterFreezesIsRefused"},

	// A cluster that is recreated with the same flags accepts no disk of its predecessor.
	{"e2e", "RecreatedClusterRefusesDiskOfItsPredecessor"},

	// Replicas that are erased one after another form a new cluster, unless one of them has copied the data.
	{"e2e", "ReplicasErasedInTurnFormNewCluster"},

	// A write that has timed out on a cut-off follower, without reaching the leader, never commits.
	{"sim", "WriteThatTimedOutOnIsolatedFollowerNeverCommits"},

	// That includes a client's own deadline or cancellation, if the follower learns of it in the partition, and has
	// received no packet from the leader for about 150 ms plus two round trips since the write.
	{"sim", "WriteCanceledOnIsolatedFollowerNeverCommits"},
	{"peer", "PeerThatDropsPacketsIsUnreachable"},

	// A backup holds every earlier write, and a damaged one is refused.
	{"e2e", "BackupUnderLoadRestoresTwiceWithoutRepeatingTokens", "RestoreRefusesBadInputBeforeWriting"},

	// A replica whose state differs from a majority's exits. States are compared every 5 s of log time. While a
	// large delete is pending, that covers the writes, but not the current keys.
	{"e2e", "DivergedReplicaExitsAndIsRebuilt"},

	// An import keeps keys, revisions, leases and auth, and fails if its source changes.
	{"e2e", "ImportFromEtcd", "ImportCarriesAuth", "ImportFailsIfSourceChanges"},

	// No token from before a restore passes a fence, and no lock is granted during the restore delay.
	{"e2e",
		"LostTokenPassesNoFenceAfterRestore",
		"RestoreDelayRefusesLocksOnEveryPathAcrossRestart",
		"LockCallsWaitForEndOfRestoreDelay"},

	// Proxies and packages follow only a cluster that was restored from theirs, and leave one that lacks a revision
	// which they have seen.
	{"e2e",
		"UnrelatedClusterIsFollowedOnlyOnRequest",
		"RolledBackClusterIsRefusedUntilItsRestore",
		"FalseClaimAffectsOnlyItsCaller"},

	// A restored cluster accepts no auth token of the former one.
	{"e2e", "RestoreInvalidatesAuthTokens"},

	// An old disk is detected whatever paths and witness directories the replica has used on its machine.
	{"e2e", "OldDiskIsDetectedAfterRunThroughSymlink"},
	{"wal", "WitnessThatMissedARunIsInvalid", "WitnessRestoredWithItsDataIsInvalid"},

	// The data of every release opens whole. An upgrade from 0.4 can be rolled back until it is finalized, and the
	// locks of 0.4 and 0.5 exclude each other.
	{"upgrade", "RecordedDataOpensWhole", "ApplyMatchesRecordedDigests", "UpgradeRollBackAndFinalizeUnderLoad"},

	// Invalid requests get etcd's errors and change nothing.
	{"differential", "KVLeaseAndWatch"},
	{"fsm", "RefusedTxnChangesNothing"},

	// An overloaded replica refuses writes, and executes none that it refused.
	{"e2e", "RefusedWritesAreNotExecuted"},
	{"rpc", "DelayedBacklogIsRefused"},

	// An empty replica does not take the ID of a removed member from a peer that missed the removal.
	{"e2e", "EmptyReplicaTakesNoRemovedIDFromStalePeer"},

	// Past the quota only puts, grants and additions to users and roles fail, and they resume by themselves.
	{"e2e", "QuotaRefusesPutsUntilKeysAreDeleted"},

	// Client connections cannot exhaust the file descriptors that the WAL needs.
	{"e2e", "ClientsCannotTakeTheDescriptorsThatFilesNeed"},

	// An overloaded proxy refuses calls, executes none that it refused, and keeps its replica.
	{"test/watch",
		"WritesThatProxyRefusesAreNotExecuted",
		"SaturatedProxyKeepsItsReplica",
		"ProxyOnSaturatedLinkKeepsItsReplica"},

	// A write through a proxy is executed exactly once and in order, across failovers. Over TCP, a write whose
	// cancellation is still on its way can follow a later call.
	{"test/proxy",
		"FailoverFailsAndRepeatsNoRequest",
		"TimedOutTryLockCannotTakeEffectLater",
		"ChangeWhoseCancellationIsDelayedDoesNotFollowLaterWrite",
		"ReadWaitsForWriteWhoseCancellationHasNotArrived"},
	{"test/proxysim", "RandomSeeds"},

	// `quorate lock` stops its command and all descendants before the next holder starts.
	{"clients",
		"LockCommandIsKilledBeforeNextHolderStarts",
		"LockCommandStopsDescendantsHoweverItEnds",
		"GuardKillsMoreGroupsThanItHasDescriptors",
		"LockCommandKillsDescendantThatProcHides"},

	// The Go and Python packages repeat no write that may have been applied, and carry nothing from one cluster to
	// another.
	{"clients", "LibraryRepeatsOnlyRefusedWrites", "LongLivedClientsDiscardFormerCluster"},
	{"fault", "PythonWorkers"},

	// Every RPC checks permissions, and a revocation ends open streams.
	{"e2e", "EveryRPCIsRefusedWithoutPermission", "RevocationEndsOpenStreams"},
	{"fault", "FaultsWithAuth"},

	// A replica that is behind, or a proxy that starts, accepts no write of a revoked certificate or an expired
	// token.
	{"test/proxy",
		"LaggingFollowerRefusesRevokedCertificate",
		"LaggingFollowerNeitherAcceptsNorExtendsExpiredToken",
		"RestartedProxyRefusesRevokedCertificate"},

	// A revoked or expired certificate loses its connections and tokens.
	{"test/proxy", "RevokedCertificateLosesConnectionsAndTokens", "ConnectionAndTokenEndWithTheirCertificate"},

	// A full prefix refuses only its own writes.
	{"test/proxy", "FullPrefixRefusesOnlyItsOwnWrites"},
	{"fsm", "QuotaUseIsExactAndIndependentOfLocalTiming"},

	// Replacing a proxy fails no call.
	{"test/proxy", "ReplacingBothTiersFailsNoCall", "ReplacedProxyServesCallsThatCannotMove"},

	// A non-loopback listener needs TLS or --insecure; web pages cannot write.
	{"listener", "CheckExposure"},
	{"e2e", "WebPagesCannotWriteToLoopbackPorts"},
}

func TestGuaranteesNameExistingTests(t *testing.T) {
	for _, reference := range promiseTests {
		files := reference[0] + "/*_test.go"
		source := readFiles(t, files, "test/"+files, "internal/"+files, "internal/*/"+files)
		for _, name := range reference[1:] {
			if !strings.Contains(source, "func Test"+name+"(") {
				t.Errorf("%s has no test Test%s", reference[0], name)
			}
		}
	}
}
