package fsm

import (
	"bytes"
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/platform/budget"
	"quorate/internal/testutil"
	"quorate/internal/wire"
)

// countingScheduler fails after maxSliceCount time slices, unless that is 0.
type countingScheduler struct{ sliceCount, maxSliceCount int }

var errSliceLimit = errors.New("maxSliceCount is reached")

func (s *countingScheduler) YieldCore() error {
	if s.sliceCount++; s.sliceCount == s.maxSliceCount {
		return errSliceLimit
	}
	return nil
}

func (*countingScheduler) ReserveMemory(int) error { return nil }

// buildEvaluations returns every kind of large read of the keys of loadLargeRange.
func (m *testMachine) buildEvaluations() map[string]Evaluation {
	list := &pb.RangeRequest{Key: []byte("large/"), RangeEnd: []byte("z")}
	sorted := &pb.RangeRequest{Key: list.Key, RangeEnd: list.RangeEnd, SortOrder: pb.RangeRequest_DESCEND, Limit: 900, Revision: largeKeyCount}
	var txn wire.TxnRequest
	testutil.RequireNoError(m.t, txn.Decode(marshalMessage(m.t, buildTxn(list, buildTxn(sorted, list)))))
	var result Result
	m.Apply(m.buildCommand(buildTxn(list, buildTxn(&pb.PutRequest{Key: []byte(getLargeKey(0)), PrevKv: true}, sorted))), &result)
	return map[string]Evaluation{
		"list": func(q *Query, b Budget) ([]byte, error) {
			return q.ReadRange(&QueryOptions{Budget: b}, m.decodeRange(list))
		},
		"sorted": func(q *Query, b Budget) ([]byte, error) {
			return q.ReadRange(&QueryOptions{Budget: b}, m.decodeRange(sorted))
		},
		"txn":      func(q *Query, b Budget) ([]byte, error) { return q.ReadTxn(&QueryOptions{Budget: b}, &txn) },
		"deferred": func(q *Query, b Budget) ([]byte, error) { return q.ReadDeferredResponse(result.Deferred, b) },
		"keys":     func(q *Query, b Budget) ([]byte, error) { return q.ReadTimeToLive(&QueryOptions{Budget: b}, 2, true) },
		"leases":   func(q *Query, b Budget) ([]byte, error) { return q.ReadLeases(&QueryOptions{Budget: b}) },
	}
}

func TestStreamedResponseEqualsBufferedResponse(t *testing.T) {
	const partBytes = 100
	for _, name := range []string{"list", "sorted", "txn", "deferred", "keys", "leases"} {
		m := newTestMachine(t)
		m.loadLargeRange(200)
		evaluate, query := m.buildEvaluations()[name], m.NewQuery()
		expected := testutil.RequireResult(evaluate(m.NewQuery(), UnlimitedBudget))(t)
		scheduler := &countingScheduler{maxSliceCount: 2}
		sliced := Budget{KeyCount: 7, ResponseBytes: UnlimitedBudget.ResponseBytes, Scheduler: scheduler}
		if _, err := evaluate(query, sliced); !errors.Is(err, errSliceLimit) || scheduler.sliceCount != 2 {
			t.Fatalf("%s: error is %v after %d time slices, expected errSliceLimit after 2", name, err, scheduler.sliceCount)
		}
		totalBytes := testutil.RequireResult(query.MeasureResponse(evaluate, sliced, partBytes))(t)
		m.applyRequest(&pb.LeaseRevokeRequest{ID: 2})
		m.applyRequest(buildLargeDelete())
		m.applyRequest(&pb.CompactionRequest{Revision: m.GetStore().GetRevision()})
		var actual []byte
		testutil.RequireNoError(t, query.StreamResponse(evaluate, sliced, func(part []byte) error {
			if actual = append(actual, part...); len(part) > 2*partBytes {
				t.Errorf("%s: a part has %d bytes, expected at most %d", name, len(part), 2*partBytes)
			}
			m.ReclaimMemory()
			return nil
		}))
		if query.ReleaseResponse(); totalBytes != len(expected) || !bytes.Equal(actual, expected) {
			t.Errorf("%s: measured %d bytes and streamed %d, expected the %d of the buffered response", name, totalBytes, len(actual), len(expected))
		}
	}
}

func TestViewIsRevokedAboveBudget(t *testing.T) {
	m, viewBudget := newTestMachine(t), budget.New(1<<20)
	m.GetStore().SetViewBudget(viewBudget)
	m.loadLargeRange(2)
	evaluate, query := m.buildEvaluations()["list"], m.NewQuery()
	testutil.RequireResult(query.MeasureResponse(evaluate, UnlimitedBudget, 1000))(t)
	for range 100 {
		m.applyRequest(&pb.PutRequest{Key: []byte("a"), Value: make([]byte, 300<<10)})
		m.applyRequest(&pb.CompactionRequest{Revision: m.GetStore().GetRevision()})
		for m.ReclaimMemory() {
		}
	}
	if allocatedBytes := m.GetStore().GetSizes().AllocatedBytes; allocatedBytes > 4<<20 || viewBudget.GetReservedBytes() != 0 {
		t.Errorf("%d bytes are allocated and %d reserved, expected at most 4 MiB and 0", allocatedBytes, viewBudget.GetReservedBytes())
	}
	if err := query.StreamResponse(evaluate, UnlimitedBudget, func([]byte) error { return nil }); !errors.Is(err, ErrViewRevoked) {
		t.Errorf("error is %v, expected ErrViewRevoked", err)
	}
}

func TestPaddedResponseIsValidAfterFailureInAnyTimeSlice(t *testing.T) {
	m := newTestMachine(t)
	m.loadLargeRange(200)
	for name, response := range map[string]proto.Message{"sorted": new(pb.RangeResponse), "txn": new(pb.TxnResponse), "deferred": new(pb.TxnResponse)} {
		evaluate, query := m.buildEvaluations()[name], m.NewQuery()
		for sliceCount, err := 1, errSliceLimit; errors.Is(err, errSliceLimit); sliceCount++ {
			totalBytes := testutil.RequireResult(query.MeasureResponse(evaluate, UnlimitedBudget, 1+sliceCount%3*500))(t)
			var message []byte
			writePart := func(part []byte) error {
				message = append(message, part...)
				return nil
			}
			failing := Budget{KeyCount: largeKeyCount / 8, ResponseBytes: UnlimitedBudget.ResponseBytes, Scheduler: &countingScheduler{maxSliceCount: sliceCount}}
			if err = query.StreamResponse(evaluate, failing, writePart); err != nil {
				testutil.RequireNoError(t, query.PadResponse(writePart))
			} else if sliceCount == 1 {
				t.Fatalf("%s: the response took one time slice, expected more", name)
			}
			if err := proto.Unmarshal(message, response); err != nil || len(message) != totalBytes {
				t.Fatalf("%s, time slice %d: %d bytes decode with error %v, expected %d and nil", name, sliceCount, len(message), err, totalBytes)
			}
			query.ReleaseResponse()
		}
	}
}
