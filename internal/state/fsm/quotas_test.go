package fsm

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/kv"
	"quorate/internal/state/auth"
	"quorate/internal/state/mvcc"
	"quorate/internal/state/quota"
)

func buildLimitCommand(prefix string, limitBytes int64) []byte {
	return BuildQuotaCommand(auth.Identity{}, quota.Limit{Prefix: []byte(prefix), LimitBytes: limitBytes})
}

func TestQuotaRefusesOnlyGrowthOfItsPrefix(t *testing.T) {
	m := newTestMachine(t)
	m.RaiseVersion(VersionQuotas)
	buildSizedPut := func(key string, liveBytes int) *pb.PutRequest {
		return &pb.PutRequest{Key: []byte(key), Value: make([]byte, liveBytes-64-len(key))}
	}
	for index, step := range []struct {
		command      []byte
		expectedText string
	}{
		{buildLimitCommand("a/", 500), "<nil>"},
		{buildLimitCommand("a/b/", 200), "<nil>"},
		{m.buildCommand(buildSizedPut("a/b/1", 201)), `"a/b/" is exceeded: 0 of 200`},
		{m.buildCommand(buildSizedPut("a/b/1", 200)), "<nil>"},
		{m.buildCommand(buildTxn(buildSizedPut("a/1", 200), buildSizedPut("a/2", 101))), `"a/" is exceeded: 200 of 500 bytes are used, and the request adds 301`},
		{m.buildCommand(buildTxn(buildSizedPut("a/1", 200), buildSizedPut("a/2", 100))), "<nil>"},
		{m.buildCommand(buildSizedPut("b/1", 1000)), "<nil>"},
		{buildLimitCommand("a/", 100), "<nil>"},
		{m.buildCommand(buildSizedPut("a/1", 200)), "<nil>"},
		{m.buildCommand(buildSizedPut("a/1", 201)), "500 of 100"},
		{buildLimitCommand("a/", 0), "<nil>"},
		{m.buildCommand(buildSizedPut("a/1", 201)), "<nil>"},
		{buildLimitCommand("a/", 0), "has no quota"},
		{buildLimitCommand("", 1), "has 0 bytes"},
	} {
		var result Result
		if m.Apply(step.command, &result); !strings.Contains(fmt.Sprint(result.Err), step.expectedText) {
			t.Fatalf("step %d returned %v, expected %s", index, result.Err, step.expectedText)
		}
	}
}

// One machine completes large deletes at once and restarts from images. The other leaves them pending.
func TestQuotaUseIsExactAndIndependentOfLocalTiming(t *testing.T) {
	lazy, eager, random := newTestMachine(t), newTestMachine(t), rand.New(rand.NewPCG(1, 2))
	lazy.RaiseVersion(VersionQuotas)
	eager.RaiseVersion(VersionQuotas)
	formatKey := func(index int) string { return fmt.Sprintf("%05d", index) }
	var refusalCount, recountCount, exactCount int
	applyCommand := func(command []byte) {
		var lazyResult, eagerResult Result
		lazy.Apply(command, &lazyResult)
		if eager.Apply(command, &eagerResult); fmt.Sprint(lazyResult.Err) != fmt.Sprint(eagerResult.Err) {
			t.Fatalf("the outcomes differ: %v and %v", lazyResult.Err, eagerResult.Err)
		}
		refusalCount += strings.Count(fmt.Sprint(lazyResult.Err), "exceeded")
	}
	for step := range 400 {
		first, leaseID := random.IntN(20_000), random.Int64N(3)
		switch random.IntN(8) {
		case 0:
			applyCommand(buildLimitCommand(formatKey(first)[:1+random.IntN(2)], random.Int64N(4)*600_000))
		case 1:
			applyCommand(lazy.buildCommand(&pb.DeleteRangeRequest{Key: []byte(formatKey(first)), RangeEnd: []byte(formatKey(first + random.IntN(5000)))}))
		case 2:
			applyCommand(lazy.buildCommand(buildTxn(&pb.DeleteRangeRequest{Key: []byte(formatKey(first))}, buildPut(formatKey(first+1), 0))))
		case 3:
			applyCommand(lazy.buildCommand(&pb.LeaseRevokeRequest{ID: leaseID + 2}))
			applyCommand(lazy.buildCommand(&pb.LeaseGrantRequest{ID: 2, TTL: 60}))
		default:
			for index := range 1500 {
				applyCommand(lazy.buildCommand(&pb.PutRequest{Key: []byte(formatKey(first + index)), Value: make([]byte, random.IntN(20)), Lease: leaseID &^ 1}))
			}
		}
		for _, m := range []*testMachine{lazy, eager} {
			m.BeginEntry(uint64(step+1), 1, time.Duration(step/4)*countStepInterval)
		}
		if eager.GetHash(); step%50 == 0 {
			eager = eager.restoreCopy()
		}
		if !bytes.Equal(lazy.quotas.Encode(), eager.quotas.Encode()) {
			t.Fatalf("step %d: the quotas differ:\n%s\n%s", step, lazy.quotas.Encode(), eager.quotas.Encode())
		}
		for _, q := range eager.ListQuotas() {
			var expectedBytes int64
			eager.store.Begin().Scan(q.Prefix, []byte(string(q.Prefix)+"\xff"), func(keyValue kv.KeyValue) bool {
				expectedBytes += mvcc.GetLiveBytes(&keyValue)
				return true
			})
			if q.NeedsRecount {
				recountCount++
			} else if !q.IsCounting() {
				if exactCount++; q.UsedBytes != expectedBytes {
					t.Fatalf("step %d: %s uses %d bytes, expected %d", step, q.Prefix, q.UsedBytes, expectedBytes)
				}
			}
		}
	}
	if min(refusalCount, recountCount, exactCount) == 0 || lazy.GetHash() != eager.GetHash() {
		t.Errorf("%d refusals, %d recounts and %d exact uses, expected some of each; the hashes are %x and %x", refusalCount, recountCount, exactCount, lazy.GetHash(), eager.GetHash())
	}
}

// BenchmarkQuotas applies lock writes under one of quotaCount quotas.
func BenchmarkQuotas(b *testing.B) {
	for _, quotaCount := range []int{0, 1, quota.MaxQuotaCount} {
		b.Run(fmt.Sprint(quotaCount), func(b *testing.B) {
			m := buildFleetMachine(b, fleetLeaseCount, false)
			m.RaiseVersion(VersionQuotas)
			for index := range quotaCount {
				m.Apply(buildLimitCommand(fmt.Sprintf("a/%.0d", index), 1<<40), nil)
			}
			commands := m.generateCommands("locks")
			for index := 0; b.Loop(); index++ {
				m.Apply(commands[index%len(commands)], nil)
			}
		})
	}
}
