package batchrpc

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/state/command"
	"quorate/internal/testutil"
	"quorate/internal/transport/rpc"
)

func buildRequest(t *testing.T, kind Kind, message proto.Message) Request {
	return Request{Kind: kind, Caller: &Caller{}, Body: testutil.RequireResult(proto.Marshal(message))(t)}
}

func newUnconnectedSession() *Session {
	return NewSession(SessionEnvironment{Send: func(*rpc.FlushQueue, Exchange) {}, GenerateSecret: func() uint64 { return 1 }})
}

func TestReadConflictsOnlyWithWritesThatCanChangeIt(t *testing.T) {
	buildRange := func(key, end string) Request {
		return buildRequest(t, KindRange, &pb.RangeRequest{Key: []byte(key), RangeEnd: []byte(end)})
	}
	buildPut := func(key string) Request { return buildRequest(t, KindPut, &pb.PutRequest{Key: []byte(key)}) }
	buildDelete := func(key, end string) Request {
		return buildRequest(t, KindDelete, &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)})
	}
	buildNestedTxn := func(kind Kind, operation *pb.RequestOp) Request {
		nested := &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Failure: []*pb.RequestOp{operation}}}
		return buildRequest(t, kind, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: nested}}})
	}
	key := []byte("job")
	reads := map[string]Request{
		"key":       buildRange("job", ""),
		"other key": buildRange("jobs/007", ""),
		"contender": buildRange("lock/1f", ""),
		"item":      buildRange("queue/items/x", ""),
		"range":     buildRange("j", "k"),
		"unbounded": buildRange("j", "\x00"),
		"queue":     buildRange("job/", "job0"),
		"earlier":   buildRange("a", "job"),
		"later":     buildRange("job0", "\x00"),
		"revision":  buildRequest(t, KindRange, &pb.RangeRequest{Key: []byte("other"), Revision: 5}),
		"compare":   buildRequest(t, KindReadTxn, &pb.TxnRequest{Compare: []*pb.Compare{{Key: key}}}),
		"nested":    buildNestedTxn(KindReadTxn, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}),
		"unbatched": {},
	}
	passingPut := []string{"other key", "earlier", "later"}
	passingGrant := []string{"key", "other key", "contender", "item", "range", "unbounded", "queue", "earlier", "later", "compare", "nested"}
	for name, write := range map[string]struct {
		request          Request
		independentReads []string
	}{
		"put":              {buildPut("job"), passingPut},
		"nested put":       {buildNestedTxn(KindTxn, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}), passingPut},
		"delete":           {buildDelete("job", ""), []string{"other key"}},
		"range delete":     {buildDelete("x", "y"), nil},
		"contender delete": {buildDelete("other/-7a", ""), nil},
		"item put":         {buildPut("other/items/a/b"), nil},
		"revocation":       {Request{Kind: KindRevoke, Caller: &Caller{}}, nil},
		"command":          {Request{Kind: Kind(command.KindRelease), Caller: &Caller{}}, nil},
		"malformed":        {Request{Kind: KindTxn, Caller: &Caller{}, Body: []byte{0xff}}, nil},
		"lease grant":      {Request{Kind: KindGrant, Caller: &Caller{}}, passingGrant},
		"compaction":       {Request{Kind: KindCompact, Caller: &Caller{}}, passingGrant},
	} {
		session := newUnconnectedSession()
		session.StartWrite(new(rpc.FlushQueue), write.request, &ignoringHandler{})
		for readName, read := range reads {
			hasConflict := session.FindConflict(read) == 1
			if hasConflict == slices.Contains(write.independentReads, readName) {
				t.Errorf("write %q, read %q: hasConflict is %t, expected %t", name, readName, hasConflict, !hasConflict)
			}
		}
	}
}

func TestRangeFollowsWriteBeforeThoseThatItCompares(t *testing.T) {
	session := newUnconnectedSession()
	for index := range maxComparedWrites + 2 {
		put := buildRequest(t, KindPut, &pb.PutRequest{Key: fmt.Appendf(nil, "key%04d", index)})
		session.StartWrite(new(rpc.FlushQueue), put, &ignoringHandler{})
	}
	for index, expectedCount := range map[int]uint64{0: 2, 10: 11} {
		read := &pb.RangeRequest{Key: fmt.Appendf(nil, "key%04d", index), RangeEnd: fmt.Appendf(nil, "key%04d", index+1)}
		if count := session.FindConflict(buildRequest(t, KindRange, read)); count != expectedCount {
			t.Errorf("the range of put %d follows %d writes, expected %d", index, count, expectedCount)
		}
	}
}

func TestEveryReadFollowsInheritedWrites(t *testing.T) {
	session := newUnconnectedSession()
	session.AwaitPredecessor()
	for _, read := range []*pb.RangeRequest{{Key: []byte("a")}, {Key: []byte("a/1")}, {Key: []byte("a"), RangeEnd: []byte("b")}} {
		count := session.FindConflict(buildRequest(t, KindRange, read))
		if _, isNumbered := session.GetWriteNumber(count, 0); count != 1 || isNumbered {
			t.Errorf("%v follows %d writes, and isNumbered is %t; expected 1 and false", read, count, isNumbered)
		}
	}
}

func TestOnlyRangeThatHidesOrListsContendersFollowsPutOfOtherName(t *testing.T) {
	session := newUnconnectedSession()
	session.StartWrite(new(rpc.FlushQueue), buildRequest(t, KindPut, &pb.PutRequest{Key: []byte("a")}), &ignoringHandler{})
	for request, expectedCount := range map[*pb.RangeRequest]uint64{
		{}: 0, {KeysOnly: true}: 0, {Limit: 1}: 1, {CountOnly: true}: 1, {MinModRevision: 1}: 1, {MaxModRevision: 1}: 1,
		{MinCreateRevision: 1}: 1, {MaxCreateRevision: 1}: 1,
	} {
		request.Key = []byte("b/")
		request.RangeEnd = []byte("b0")
		if count := session.FindConflict(buildRequest(t, KindRange, request)); count != expectedCount {
			t.Errorf("%v follows %d writes, expected %d", request, count, expectedCount)
		}
	}
	compare := &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("b/"), RangeEnd: []byte("b0")}}}
	if count := session.FindConflict(buildRequest(t, KindReadTxn, compare)); count != 1 {
		t.Errorf("a compare of a range follows %d writes, expected 1", count)
	}
	for key, isExpected := range map[string]bool{"b/1f": true, "b/items/x": true, "b/data": false} {
		response := &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: []byte("b-")}, {Key: []byte(key), Version: 1}}}
		if ListsContender(testutil.RequireResult(proto.Marshal(response))(t)) != isExpected {
			t.Errorf("ListsContender is %t for the key %q, expected %t", !isExpected, key, isExpected)
		}
	}
}

func TestRangeFollowsLeasedPutOnlyOfItsOwnKeys(t *testing.T) {
	limited := func(key, end string) Request {
		return buildRequest(t, KindRange, &pb.RangeRequest{Key: []byte(key), RangeEnd: []byte(end), Limit: 1})
	}
	for _, put := range []*pb.PutRequest{{Key: []byte("a"), Lease: 1}, {Key: []byte("a"), IgnoreLease: true}} {
		txn := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}
		for _, write := range []Request{buildRequest(t, KindPut, put), buildRequest(t, KindTxn, txn)} {
			session := newUnconnectedSession()
			session.StartWrite(new(rpc.FlushQueue), buildRequest(t, KindPut, &pb.PutRequest{Key: []byte("c")}), &ignoringHandler{})
			session.StartWrite(new(rpc.FlushQueue), write, &ignoringHandler{})
			counts := [...]uint64{session.FindIndirectConflict(), session.FindConflict(limited("b/", "b0")), session.FindConflict(limited("a", "b"))}
			if expected := [...]uint64{1, 1, 2}; counts != expected {
				t.Errorf("after %v, contenders, another range and its range follow %v writes, expected %v", put, counts, expected)
			}
		}
	}
}

func BenchmarkListsContender(b *testing.B) {
	response := &pb.RangeResponse{}
	for index := range 100 {
		response.Kvs = append(response.Kvs, &mvccpb.KeyValue{Key: fmt.Appendf(nil, "fleet/records/%08d", index), Value: make([]byte, 256)})
	}
	message := testutil.RequireResult(proto.Marshal(response))(b)
	for b.Loop() {
		ListsContender(message)
	}
}
