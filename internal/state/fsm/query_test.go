package fsm

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
)

func buildFilledMachine(t *testing.T) (*testMachine, *pb.RangeResponse) {
	m, random := newTestMachine(t), rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		m.applyRequest(buildPut(fmt.Sprint(random.IntN(500)), 0))
	}
	all, err := m.readRange(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}, UnlimitedBudget)
	if err != nil || all.Count < 400 || int(all.Count) != len(all.Kvs) {
		t.Fatalf("full range has %d of %d keys, error %v", len(all.Kvs), all.Count, err)
	}
	return m, all
}

func TestTopKeysMatchFullSort(t *testing.T) {
	m, all := buildFilledMachine(t)
	matches := slices.DeleteFunc(all.Kvs, func(keyValue *mvccpb.KeyValue) bool { return keyValue.ModRevision > 1800 })
	slices.SortStableFunc(matches, func(left, right *mvccpb.KeyValue) int { return cmp.Compare(right.Version, left.Version) })
	for _, limit := range []int{1, 2, 7, 100, len(matches) - 1, len(matches), 1 << 62} {
		expected := &pb.RangeResponse{Header: all.Header, Kvs: matches[:min(limit, len(matches))], More: limit < len(matches), Count: all.Count}
		// The budget has room for twice the limit, not for all matches.
		budget := Budget{KeyCount: all.Count, ResponseBytes: 200 + 160*min(limit, 1000)}
		actual, err := m.readRange(&pb.RangeRequest{
			Key: []byte{0}, RangeEnd: []byte{0}, Limit: int64(limit), MaxModRevision: 1800,
			SortTarget: pb.RangeRequest_VERSION, SortOrder: pb.RangeRequest_DESCEND,
		}, budget)
		if err != nil || !proto.Equal(actual, expected) {
			t.Fatalf("limit %d: response is %v, error %v, expected %v", limit, actual, err, expected)
		}
	}
}

func TestValueReferenceCompletesResponse(t *testing.T) {
	m := newTestMachine(t)
	for _, valueBytes := range []int{minReferencedValueBytes - 1, minReferencedValueBytes} {
		m.applyRequest(&pb.PutRequest{Key: []byte("key"), Value: slices.Repeat([]byte{7}, valueBytes)})
		for _, isKeysOnly := range []bool{false, true} {
			request := m.decodeRange(&pb.RangeRequest{Key: []byte("key"), KeysOnly: isKeysOnly})
			var reference ValueReference
			expected, expectedErr := m.NewQuery().ReadRange(&QueryOptions{Budget: UnlimitedBudget}, request)
			response, err := m.NewQuery().ReadRange(&QueryOptions{Budget: UnlimitedBudget, ValueReference: &reference}, request)
			if err := errors.Join(expectedErr, err); err != nil {
				t.Fatal(err)
			}
			if isReferenced := reference.Value != nil; isReferenced != (valueBytes >= minReferencedValueBytes && !isKeysOnly) {
				t.Errorf("value of %d bytes, keysOnly %t: isReferenced is %t", valueBytes, isKeysOnly, isReferenced)
			}
			if !slices.Equal(slices.Insert(response, reference.Offset, reference.Value...), expected) {
				t.Errorf("value of %d bytes, keysOnly %t: the completed response differs", valueBytes, isKeysOnly)
			}
		}
	}
}

func TestReadStopsAtBudget(t *testing.T) {
	m, _ := buildFilledMachine(t)
	for name, test := range map[string]struct {
		request *pb.RangeRequest
		budget  Budget
	}{
		"keys":           {&pb.RangeRequest{}, Budget{KeyCount: 100, ResponseBytes: 1 << 20}},
		"filtered keys":  {&pb.RangeRequest{MaxModRevision: 1}, Budget{KeyCount: 100, ResponseBytes: 1 << 20}},
		"response bytes": {&pb.RangeRequest{}, Budget{KeyCount: 1000, ResponseBytes: 1000}},
		"sort memory":    {&pb.RangeRequest{SortOrder: pb.RangeRequest_DESCEND, KeysOnly: true}, Budget{KeyCount: 1000, ResponseBytes: 20000}},
	} {
		test.request.Key, test.request.RangeEnd = []byte{0}, []byte{0}
		if _, err := m.readRange(test.request, test.budget); !errors.Is(err, ErrOverBudget) {
			t.Errorf("%s: error is %v, expected ErrOverBudget", name, err)
		}
	}
}

func TestRangeCursorReadsOneRevision(t *testing.T) {
	for _, limit := range []int64{0, 123} {
		m, expected := buildFilledMachine(t)
		if limit > 0 {
			expected.Kvs, expected.More = expected.Kvs[:limit], true
		}
		cursor := NewRangeCursor(*m.decodeRange(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Limit: limit}))
		actual := new(pb.RangeResponse)
		for isLast := false; !isLast; {
			chunk, isLastChunk, err := m.NewQuery().ReadChunk(&QueryOptions{Budget: UnlimitedBudget}, cursor, 300)
			if isLast = isLastChunk; err != nil || len(chunk) > 400 || actual.Header != nil {
				t.Fatalf("chunk has %d bytes and error %v, after header %v", len(chunk), err, actual.Header)
			}
			proto.Merge(actual, decodeResponse[pb.RangeStreamResponse](t, chunk).RangeResponse)
			m.applyRequest(&pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
		}
		if !proto.Equal(actual, expected) {
			t.Fatalf("limit %d: merged chunks are %v, expected %v", limit, actual, expected)
		}
	}
}

func TestRangeCursorFailsAfterCompaction(t *testing.T) {
	m, all := buildFilledMachine(t)
	cursor, options := NewRangeCursor(*m.decodeRange(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})), &QueryOptions{Budget: UnlimitedBudget}
	if _, isLast, err := m.NewQuery().ReadChunk(options, cursor, 300); isLast || err != nil {
		t.Fatalf("first chunk: isLast is %v, error is %v", isLast, err)
	}
	m.applyRequest(buildPut("a", 0))
	m.applyRequest(&pb.CompactionRequest{Revision: all.Header.Revision + 1})
	if _, _, err := m.NewQuery().ReadChunk(options, cursor, 300); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		t.Fatalf("error is %v, expected compacted", err)
	}
}
