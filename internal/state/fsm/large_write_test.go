package fsm

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/state/auth"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

const largeKeyCount = 6144

func getLargeKey(index int) string { return fmt.Sprintf("large/%05d", index) }

func buildLargeDelete() *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: []byte("large/"), RangeEnd: []byte("large0")}
}

// loadLargeRange attaches key i to lease i%leaseCount+1.
func (m *testMachine) loadLargeRange(leaseCount int) {
	for id := range int64(leaseCount) {
		m.applyRequest(&pb.LeaseGrantRequest{ID: id + 1, TTL: 100})
	}
	for index := range largeKeyCount {
		m.applyRequest(buildPut(getLargeKey(index), int64(index%leaseCount)+1))
	}
}

func TestDeferredScansSeeTheirPositionInTransaction(t *testing.T) {
	m := newTestMachine(t)
	m.loadLargeRange(1)
	list := &pb.RangeRequest{Key: []byte("large/"), RangeEnd: []byte("z")}
	expected, err := m.readRange(list, UnlimitedBudget)
	if err != nil {
		t.Fatal(err)
	}
	deletion := buildLargeDelete()
	deletion.PrevKv = true
	oldList := &pb.RangeRequest{Key: list.Key, RangeEnd: list.RangeEnd, Revision: expected.Header.Revision - 1}
	request := buildTxn(list, buildPut("m", 0), buildTxn(list, deletion), list, oldList, buildPut("n", 0))
	var result Result
	if m.Apply(m.buildCommand(request), &result); result.Err != nil || result.Deferred == nil {
		t.Fatalf("result is %+v, expected a deferred response", result)
	}
	defer result.Deferred.Close()
	m.applyRequest(buildPut(getLargeKey(7), 0))
	m.applyRequest(&pb.CompactionRequest{Revision: m.GetStore().GetRevision()})
	for m.ReclaimMemory() {
	}
	if _, err := m.NewQuery().ReadDeferredResponse(result.Deferred, Budget{KeyCount: 10, ResponseBytes: 1 << 20}); err == nil {
		t.Fatal("a budget of 10 keys was sufficient")
	}
	data, err := m.NewQuery().ReadDeferredResponse(result.Deferred, UnlimitedBudget)
	if err != nil {
		t.Fatal(err)
	}
	response := decodeResponse[pb.TxnResponse](t, data)
	outer, inner := response.Responses, response.Responses[2].GetResponseTxn().Responses
	if !response.Succeeded || response.Header.Revision != result.Revision || !proto.Equal(outer[0].GetResponseRange(), expected) {
		t.Errorf("the first range differs from a read before the transaction, whose header is %v", response.Header)
	}
	deleted := inner[1].GetResponseDeleteRange()
	actualCounts := []int{
		len(inner[0].GetResponseRange().Kvs), len(deleted.PrevKvs), int(deleted.Deleted),
		len(outer[3].GetResponseRange().Kvs), len(outer[4].GetResponseRange().Kvs),
	}
	if expected := []int{largeKeyCount + 1, largeKeyCount, largeKeyCount, 1, largeKeyCount - 1}; !slices.Equal(actualCounts, expected) {
		t.Errorf("key counts are %v, expected %v", actualCounts, expected)
	}
}

func TestLargeDeleteReturnsPreviousValues(t *testing.T) {
	m := newTestMachine(t)
	m.loadLargeRange(1)
	request := buildLargeDelete()
	request.PrevKv = true
	response := decodeResponse[pb.DeleteRangeResponse](t, m.applyRequest(request))
	if response.Deleted != largeKeyCount || len(response.PrevKvs) != largeKeyCount {
		t.Fatalf("deleted %d keys and returned %d, expected %d", response.Deleted, len(response.PrevKvs), largeKeyCount)
	}
	for index, previous := range response.PrevKvs {
		if expected := buildPut(getLargeKey(index), 1); string(previous.Value) != string(expected.Value) {
			t.Fatalf("previous value %d is %q, expected %q", index, previous.Value, expected.Value)
		}
	}
}

func TestLargeComparesAgreeWithEachKey(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	m := newTestMachine(t)
	m.loadLargeRange(1)
	outcomeCounts := map[bool]int{}
	for step := range 600 {
		revision := m.GetStore().GetRevision()
		key := getLargeKey(random.IntN(largeKeyCount))
		switch {
		case step == 300:
			// Its tombstones stay pending.
			m.applyRequest(&pb.DeleteRangeRequest{Key: []byte(getLargeKey(0)), RangeEnd: []byte(getLargeKey(largeKeyCount / 3))})
		case step%50 == 49:
			m.applyRequest(&pb.CompactionRequest{Revision: revision - 2})
		default:
			m.applyRequest([]proto.Message{buildPut(key, 0), &pb.DeleteRangeRequest{Key: []byte(key)}, buildPut("a", 0), buildPut("z", 0)}[random.IntN(4)])
		}
		number := []int64{revision + 2 - random.Int64N(6), revision + 2 - random.Int64N(6), random.Int64N(3) - 1}[random.IntN(3)]
		compare := []*pb.Compare{
			{Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: number}},
			{Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: number}},
			{Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: number}},
		}[random.IntN(3)]
		compare.Result = []pb.Compare_CompareResult{pb.Compare_LESS, pb.Compare_LESS, pb.Compare_GREATER, pb.Compare_NOT_EQUAL}[random.IntN(4)]
		compare.Key, compare.RangeEnd = []byte("large/"), []byte([]string{"large0", "\x00"}[random.IntN(2)])

		expected := true
		m.GetStore().Begin().Scan(compare.Key, compare.RangeEnd, func(keyValue mvcc.KeyValue) bool {
			expected = matchesCompare(&wire.Compare{Target: compare.Target, Result: compare.Result, Number: number}, &keyValue)
			return expected
		})
		response := decodeResponse[pb.TxnResponse](t, m.applyRequest(&pb.TxnRequest{Compare: []*pb.Compare{compare}}))
		if response.Succeeded != expected {
			t.Fatalf("step %d: outcome of %v is %v, expected %v", step, compare, response.Succeeded, expected)
		}
		outcomeCounts[expected]++
	}
	if len(outcomeCounts) != 2 {
		t.Fatalf("outcome counts are %v, expected both outcomes", outcomeCounts)
	}
}

// One replica completes each range delete at once, and the other as late as possible.
func TestReplicasAgreeDuringPendingDeletion(t *testing.T) {
	const leaseCount = 200
	random := rand.New(rand.NewPCG(5, 6))
	eager, lazy := newTestMachine(t), newTestMachine(t)
	for _, m := range []*testMachine{eager, lazy} {
		m.loadLargeRange(leaseCount)
		m.applyRequest(buildLargeDelete())
	}
	for eager.ReclaimMemory() {
	}
	for step := range 600 {
		id := 1 + random.Int64N(leaseCount)
		request := []proto.Message{
			&pb.LeaseRevokeRequest{ID: id},
			&pb.LeaseGrantRequest{ID: id, TTL: 100},
			buildPut(getLargeKey(random.IntN(largeKeyCount)), id),
			&pb.DeleteRangeRequest{Key: []byte(getLargeKey(random.IntN(largeKeyCount))), PrevKv: true},
		}[random.IntN(4)]
		var outcomes [2]string
		for index, m := range []*testMachine{eager, lazy} {
			var result Result
			m.Apply(m.buildCommand(request), &result)
			info, err := m.readTimeToLive(auth.Identity{}, id)
			outcomes[index] = fmt.Sprint(result, info, err)
		}
		if outcomes[0] != outcomes[1] {
			t.Fatalf("step %d, %v: outcome is %s, expected %s", step, request, outcomes[1], outcomes[0])
		}
		if step%100 == 0 {
			lazy.ReclaimMemory()
		}
	}
	if !lazy.GetStore().HasPendingDeletion() {
		t.Fatal("the deletion ended before the last step")
	}
	if restored := lazy.restoreCopy(); restored.GetHash() != eager.GetHash() || lazy.GetHash() != eager.GetHash() {
		t.Fatal("hashes differ")
	}
	if actual, expected := lazy.countAttachedKeys(), eager.countAttachedKeys(); actual != expected {
		t.Fatalf("%d keys are attached, expected %d", actual, expected)
	}
}
