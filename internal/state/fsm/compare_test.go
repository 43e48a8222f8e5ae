package fsm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// The store counts no work for this scan, so the test compares its time with that of the same guards after the deletion.
func TestGuardsDoNotScanUnrelatedPendingDeletion(t *testing.T) {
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

func TestGuardsCostTheSameDuringAndAfterDeletion(t *testing.T) {
	t.Parallel()
	var costs [2][]Cost
	for index, isDeletionPending := range []bool{false, true} {
		m := newNewestMachine(t)
		for _, keyCount := range []int{300, 700, 1500, 4000} {
			m.putKeys(fmt.Sprint(keyCount, "/"), keyCount, 0)
		}
		m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("1500/"), RangeEnd: []byte("15000")})
		revision := m.store.GetRevision()
		if m.applyRequest(buildPut("1500/00400", 0)); !isDeletionPending {
			m.GetHash()
		}
		for _, prefix := range []string{"300", "700", "300", "4000", "4000"} {
			txn, previousCost := buildTxn(buildPut("result", 0)), m.totalCost
			txn.Compare = []*pb.Compare{{
				Key: []byte(prefix + "/"), RangeEnd: []byte(prefix + "0"), Target: pb.Compare_MOD, Result: pb.Compare_LESS,
				TargetUnion: &pb.Compare_ModRevision{ModRevision: revision},
			}}
			m.applyRequest(txn)
			costs[index] = append(costs[index], m.totalCost-previousCost)
		}
	}
	if !slices.Equal(costs[0], costs[1]) {
		t.Errorf("the costs during the deletion are %d, expected %d", costs[1], costs[0])
	}
}
