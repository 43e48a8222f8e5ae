package lock

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"quorate/internal/platform/budget"
	"quorate/internal/transport/rpc"
)

// electionHistory is a grpc.ClientConnInterface for an election whose one leader proclaims at every revision.
// Its first watch fails with Unavailable, and the revision then advances from 1 to lastRevision.
type electionHistory struct {
	revision, lastRevision, compactRevision int64
}

func newLeaderKey(revision int64) *mvccpb.KeyValue {
	return &mvccpb.KeyValue{Key: []byte("n/1"), Lease: 1, CreateRevision: 1, ModRevision: revision, Version: revision}
}

func (h *electionHistory) Invoke(_ context.Context, _ string, _, reply any, _ ...grpc.CallOption) error {
	response := &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: h.revision}, Kvs: []*mvccpb.KeyValue{newLeaderKey(h.revision)}}
	switch reply := reply.(type) {
	case *rangeReceiver:
		proto.Merge(&reply.response, response)
	case *pb.RangeResponse:
		proto.Merge(reply, response)
	}
	return nil
}

func (h *electionHistory) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return &historyWatch{history: h}, nil
}

// historyWatch ends with io.EOF after the last revision.
type historyWatch struct {
	grpc.ClientStream
	history      *electionHistory
	nextRevision int64
}

func (w *historyWatch) SendMsg(request any) error {
	w.nextRevision = request.(*pb.WatchRequest).GetCreateRequest().StartRevision
	return nil
}

func (w *historyWatch) RecvMsg(part any) error {
	h, response := w.history, &pb.WatchResponse{Header: &pb.ResponseHeader{}}
	switch {
	case h.revision < h.lastRevision:
		h.revision = h.lastRevision
		return rpctypes.ErrGRPCUnhealthy
	case w.nextRevision > h.revision:
		return io.EOF
	case w.nextRevision <= h.compactRevision:
		response.Canceled, response.CompactRevision = true, h.compactRevision
	default:
		response.Events = []*mvccpb.Event{{Kv: newLeaderKey(w.nextRevision)}}
		w.nextRevision++
	}
	message, err := proto.Marshal(response)
	*part.(*[]byte) = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	return err
}

type recordedObservation struct {
	v3electionpb.Election_ObserveServer
	revisions []int64
}

func (*recordedObservation) Context() context.Context {
	return rpc.WithCallInfo(context.Background(), rpc.NewCallInfo(nil, nil))
}

func (o *recordedObservation) Send(response *v3electionpb.LeaderResponse) error {
	o.revisions = append(o.revisions, response.Kv.ModRevision)
	return nil
}

func TestInterruptedObserveSendsEveryValueOrFails(t *testing.T) {
	for name, test := range map[string]struct {
		lastRevision, compactRevision int64
		expectedRevisions             []int64
		expectedError                 error
	}{
		"history is complete":    {6, 0, []int64{1, 2, 3, 4, 5, 6}, io.EOF},
		"values were compacted":  {6, 4, []int64{1}, rpctypes.ErrGRPCCompacted},
		"one value is compacted": {3, 2, []int64{1}, rpctypes.ErrGRPCCompacted},
		"no value was lost":      {2, 2, []int64{1, 2}, io.EOF},
	} {
		history := &electionHistory{revision: 1, lastRevision: test.lastRevision, compactRevision: test.compactRevision}
		var observation recordedObservation
		err := Register(grpc.NewServer(), history, budget.New(1<<20), nil).Observe(&v3electionpb.LeaderRequest{Name: []byte("n")}, &observation)
		if !errors.Is(err, test.expectedError) || !slices.Equal(observation.revisions, test.expectedRevisions) {
			t.Errorf("%s: revisions are %v and error is %v, expected %v and %v", name, observation.revisions, err, test.expectedRevisions, test.expectedError)
		}
	}
}
