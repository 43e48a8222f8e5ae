package fsm

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/kv"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/mvcc"
	"quorate/internal/state/session"
	"quorate/internal/wire"
)

// commandGenerator draws commands whose outcomes involve pending deletions, counts of quotas, large leases and expired token extensions.
type commandGenerator struct {
	*rand.Rand
	machine *testMachine
}

func (g commandGenerator) drawLeaseID() int64 { return g.Int64N(8) }

func (g commandGenerator) drawKey() []byte {
	return fmt.Appendf(nil, "%d/%05d", g.IntN(2), g.IntN(3000))
}

func (g commandGenerator) drawCommand() []byte {
	m, revision := g.machine, g.machine.store.GetRevision()
	switch choice := g.IntN(40); {
	case choice < 12:
		return m.buildCommand(buildTxn(buildPut(string(g.drawKey()), 0), buildPut(string(g.drawKey()), 0)))
	case choice < 16:
		return m.buildCommand(&pb.DeleteRangeRequest{Key: g.drawKey(), RangeEnd: g.drawKey(), PrevKv: g.IntN(2) == 0})
	case choice < 23:
		return m.buildCommand(&pb.LeaseGrantRequest{ID: g.drawLeaseID(), TTL: 1 + g.Int64N(4)})
	case choice < 30:
		txn := buildTxn(buildPut(string(g.drawKey()), 0), &pb.RangeRequest{Key: g.drawKey(), RangeEnd: g.drawKey()})
		for range 4 {
			compare := &pb.Compare{Key: g.drawKey(), Target: pb.Compare_MOD, Result: wire.CompareUnchangedSince, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision - g.Int64N(8)}}
			if choice < 28 {
				compare.RangeEnd, compare.Result = g.drawKey(), pb.Compare_LESS
			}
			txn.Success = append(txn.Success, buildTxn(&pb.TxnRequest{Compare: []*pb.Compare{compare}, Success: buildTxn(buildPut(fmt.Sprint("result", len(txn.Success)), 0)).Success}).Success...)
		}
		return m.buildCommand(txn)
	case choice < 31:
		return buildLimitCommand(fmt.Sprint(g.IntN(2), "/"), g.Int64N(8)<<15)
	case choice < 32:
		return m.buildCommand(&pb.CompactionRequest{Revision: revision - g.Int64N(30)})
	case choice < 34:
		claims := auth.Claims{Identity: auth.Identity{Name: "alice", CredentialVersion: 1}, Expiry: time.Duration(g.IntN(4))}
		return BuildTokenExtensionCommand(claims, time.Duration(g.IntN(3))*time.Second)
	}
	leaseID := g.drawLeaseID()
	put := buildPut(fmt.Sprintf("%d/%x", g.IntN(2), g.drawLeaseID()), leaseID)
	if g.IntN(2) == 0 {
		put.Key = fmt.Appendf(nil, "%d/%x", g.IntN(2), leaseID)
	}
	put.ProtoReflect().SetUnknown(wire.AppendExtension(nil, wire.CreatorIDField, uint64(kv.NewCreatorID(1, 1))))
	return m.buildCommand(put)
}

// A hash that differs between correct replicas would make one of them exit.
func TestHashesDoNotDependOnSnapshotsOrProgressOfDeletions(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			compareReplicas(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// compareReplicas applies one log to a replica that completes deletions slowly, and to one that completes them at once and often restarts.
func compareReplicas(t *testing.T, random *rand.Rand) {
	const entryCount, finalizeIndex = 1000, 150
	slow, restarting := &testMachine{Machine: NewWithStore(mvcc.NewForSimulation()), t: t}, newTestMachine(t)
	slow.RaiseVersion(VersionQuotas)
	restarting.RaiseVersion(VersionQuotas)
	number := wire.WriteNumber{SessionID: slow.sessions.Register(session.Name{}, 1, "", 0), Secret: 1}
	restarting.sessions.Register(session.Name{}, 1, "", 0)
	pendingCount := 0
	for index := range uint64(entryCount) {
		logTime := slow.GetLogTime() + []time.Duration{0, 0, 0, 0, time.Microsecond, time.Millisecond, time.Millisecond, 5 * time.Millisecond}[random.IntN(8)]
		if random.IntN(60) == 0 {
			logTime += 2 * time.Second
		}
		encodedCommand := commandGenerator{random, slow}.drawCommand()
		if owner := slow.sessions.FindSession(number); index == finalizeIndex {
			encodedCommand = BuildVersionCommand(VersionContenders)
		} else if owner != nil && random.IntN(2) == 0 {
			number.Sequence = owner.GetNextSequence()
			encodedCommand = append(command.AppendWriteNumber(nil, number), encodedCommand...)
		}
		slow.BeginEntry(index, 1, logTime)
		restarting.BeginEntry(index, 1, logTime)
		if random.IntN(12) == 0 {
			prefix, keyCount, leaseID := fmt.Sprint(random.IntN(2), "/"), random.IntN(3000), max(random.Int64N(16)-8, 0)
			slow.putKeys(prefix, keyCount, leaseID)
			restarting.putKeys(prefix, keyCount, leaseID)
		}
		var result Result
		slow.Apply(encodedCommand, &result)
		result.Deferred.Close()
		if restarting.Apply(encodedCommand, nil); index%50 == 0 {
			slow.WithdrawWaiters(1)
			restarting.WithdrawWaiters(1)
		}
		if random.IntN(40) == 0 {
			restarting = restarting.restoreCopy()
		}
		expectedHash := restarting.GetHash()
		if slow.GetPartialHash() != restarting.GetPartialHash() || slow.store.GetRevision() != restarting.store.GetRevision() {
			t.Fatalf("the partial hashes or revisions differ at index %d, whose command returned %v", index, result.Err)
		}
		if slow.store.HasPendingDeletion() {
			pendingCount++
		}
		if slow.ReclaimMemory(); random.IntN(100) == 0 && slow.GetHash() != expectedHash {
			t.Fatalf("the hashes differ at index %d", index)
		}
	}
	if pendingCount < entryCount/20 {
		t.Errorf("a deletion was pending at %d of %d entries, expected a twentieth or more", pendingCount, entryCount)
	}
}

func TestOrderOfLateLeasesDoesNotDependOnProgressOfDeletion(t *testing.T) {
	t.Parallel()
	var hashes [2]uint64
	for index, isDeletionPending := range []bool{false, true} {
		m := newNewestMachine(t)
		for id := int64(1); id <= 3; id++ {
			m.applyRequest(&pb.LeaseGrantRequest{ID: id, TTL: 1})
			m.putKeys(fmt.Sprint(id, "/"), 20_000, id)
		}
		if m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("3/"), RangeEnd: []byte("3/05000")}); !isDeletionPending {
			m.GetHash()
		}
		m.setLogTime(2 * time.Second)
		hashes[index] = m.GetPartialHash()
	}
	if hashes[0] != hashes[1] {
		t.Errorf("the partial hash during the deletion is %x, expected %x", hashes[1], hashes[0])
	}
}

func TestLargeLeaseMarkDoesNotDependOnProgressOfDeletion(t *testing.T) {
	t.Parallel()
	for _, isDeletionPending := range []bool{false, true} {
		m := newNewestMachine(t)
		m.applyRequest(&pb.LeaseGrantRequest{ID: 1, TTL: 1})
		m.putKeys("a/", 2000, 0)
		m.putKeys("a/leased/", 100, 1)
		if m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("a/"), RangeEnd: []byte("a0")}); !isDeletionPending {
			m.GetHash()
		}
		for _, keyCount := range []int{100, 200} {
			m.putKeys("b/", keyCount, 1)
			if isLarge := m.leases.IsLarge(m.leases.Find(1)); isLarge != (keyCount == 200) {
				t.Errorf("with %d keys and isDeletionPending %t, IsLarge is %t", keyCount, isDeletionPending, isLarge)
			}
		}
		if restored := m.restoreCopy(); !restored.leases.IsLarge(restored.leases.Find(1)) || restored.GetHash() != m.GetHash() {
			t.Error("the restored lease is not large, or the hashes differ")
		}
	}
}
