package fsm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/state/auth"
	"quorate/internal/state/session"
	"quorate/internal/testutil"
	"quorate/internal/wire"
)

// The store counts no work for this scan, so the test compares its time with that of the same guards after the deletion.
func TestKnownIssueGuardsDoNotScanUnrelatedPendingDeletion(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	const tombstoneCount, creationInterval, guardCount, maxSlowdown = 200_000, 100, 50, 10
	m := newTestMachine(t)
	m.RaiseVersion(NewestVersion)
	putKeys := func(format string, endIndex, interval int) {
		for index := 0; index < endIndex; index += interval {
			m.applyRequest(buildPut(fmt.Sprintf(format, index), 0))
		}
	}
	putKeys("jobs/a%06d", tombstoneCount, 1)
	putKeys("jobs/z%06d", 1100, 1)
	putKeys("config/%06d", 4096, 1)
	m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("jobs/a"), RangeEnd: []byte("jobs/b")})
	m.GetHash() // Completes the deletion.
	deletion := decodeResponse[pb.DeleteRangeResponse](t, m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("jobs/"), RangeEnd: []byte("jobs0")}))
	putKeys("jobs/a%06dx", tombstoneCount, creationInterval)

	txn := buildTxn(buildPut("result", 0))
	txn.Compare = slices.Repeat([]*pb.Compare{{
		Key: []byte("config/"), RangeEnd: []byte("config0"), Target: pb.Compare_MOD, Result: pb.Compare_LESS,
		TargetUnion: &pb.Compare_ModRevision{ModRevision: deletion.Header.Revision},
	}}, guardCount)
	// A refusal by the proposer takes no time in apply. The fastest of several rounds excludes a pause of the machine.
	measureApplyTime := func() time.Duration {
		applyTime := time.Hour
		for range 3 {
			command, startTime := m.prepareCommand(txn), time.Now()
			if command != nil {
				m.Apply(command, nil)
			}
			applyTime = min(applyTime, time.Since(startTime))
		}
		return applyTime
	}
	pendingTime := measureApplyTime()
	m.GetHash()
	if completedTime := measureApplyTime(); pendingTime > maxSlowdown*completedTime {
		t.Errorf("%d guards took %v beside a pending deletion, expected at most %d times the %v after it", guardCount, pendingTime, maxSlowdown, completedTime)
	}
}

func TestKnownIssueStateHashCoversHistoryExtensionsAndOutcomes(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	for part, writeVariant := range map[string]func(m *testMachine, variant byte){
		"a replaced value in the history": func(m *testMachine, variant byte) {
			m.applyRequest(&pb.PutRequest{Key: []byte("key"), Value: []byte{variant}})
			m.applyRequest(buildPut("key", 0))
		},
		"a token extension": func(m *testMachine, variant byte) {
			claims := auth.Claims{Identity: auth.Identity{Name: "alice", CredentialVersion: 1}, Expiry: time.Minute}
			m.Apply(BuildTokenExtensionCommand(claims, time.Duration(variant)*time.Hour), nil)
		},
		"the outcome of a numbered write": func(m *testMachine, variant byte) {
			number := wire.WriteNumber{SessionID: m.sessions.Register(session.Name{}, 1, "", 0), Secret: 1}
			m.sessions.RecordOutcome(m.sessions.FindSession(number), number, []byte{0, variant}, 0)
		},
	} {
		computeHash := func(variant byte) uint64 {
			m := newTestMachine(t)
			m.RaiseVersion(NewestVersion)
			m.setLogTime(time.Second)
			writeVariant(m, variant)
			return m.GetHash()
		}
		if hash := computeHash(1); hash == computeHash(2) {
			t.Errorf("two states that differ in %s have the same hash %x", part, hash)
		}
	}
}
