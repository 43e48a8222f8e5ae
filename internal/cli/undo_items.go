package cli

import (
	"bytes"
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/workqueue"
	"quorate/internal/wire"
)

// A put of a deleted item's key creates data, which no worker gets. So `undo` submits such a key, or leaves it out.

// itemMarkReader is a KVClient whose ranges tell items from data, for isItem.
type itemMarkReader struct{ pb.KVClient }

func (r itemMarkReader) Range(ctx context.Context, request *pb.RangeRequest, options ...grpc.CallOption) (*pb.RangeResponse, error) {
	request.ProtoReflect().SetUnknown(wire.AppendExtension(nil, wire.CreatorIDField, uint64(kv.RecordedCreatorID)))
	return r.KVClient.Range(ctx, request, options...)
}

// isItem reports whether keyValue, which is nil or comes from an itemMarkReader, was submitted from cluster version 6 on.
func isItem(keyValue *mvccpb.KeyValue) bool {
	name, _ := workqueue.ParseItemKey(keyValue.GetKey())
	return name != nil && wire.DecodeCreatorID(keyValue.ProtoReflect().GetUnknown()) != 0
}

// No step writes a lease, so its Lease marks the steps of actionSubmit and actionOmitItem.
// The latter write nothing, but let the continuation of an interrupted run report their keys.
const (
	submissionStepLease = -1
	omissionStepLease   = -2
)

func isSubmissionStep(step *mvccpb.KeyValue) bool { return step.Lease == submissionStepLease }

// canShareBatch reports whether one request can hold both steps, which are of one undoPass.
func canShareBatch(first, step *mvccpb.KeyValue) bool {
	if !isSubmissionStep(step) {
		return true
	}
	firstName, _ := workqueue.ParseItemKey(first.Key)
	name, _ := workqueue.ParseItemKey(step.Key)
	return bytes.Equal(firstName, name)
}

// submitSteps submits items of one queue, except those that have been in it after watchedRevision.
func (w *undoWriter) submitSteps(steps []*mvccpb.KeyValue, watchedRevision int64) error {
	request := &coordinationpb.SubmitRequest{SinceRevision: watchedRevision}
	for _, step := range steps {
		item := &coordinationpb.Item{Value: step.Value}
		request.Name, item.Id = workqueue.ParseItemKey(step.Key)
		request.Items = append(request.Items, item)
	}
	response, err := coordinationpb.NewCoordinationClient(w.store.GetConnection()).Submit(w.finishCtx, request)
	if err != nil {
		return rpctypes.Error(err)
	}
	w.writtenCount.Add(int64(len(steps) - len(response.DuplicateIndexes)))
	return nil
}
