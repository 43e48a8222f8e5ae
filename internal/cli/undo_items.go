package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/service/admin"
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

// The values of --ambiguous-items.
const (
	ambiguousAsItems = "items"
	ambiguousAsData  = "data"
)

// fetchLastUnmarkedRevision returns the highest create revision that an item without a mark can have.
func (p *undoPlan) fetchLastUnmarkedRevision(ctx context.Context) (int64, error) {
	ctx, cancel := p.newRequestContext(ctx)
	defer cancel()
	info, err := admin.DescribeVersionMethod.SendRequest(ctx, p.store.GetConnection(), admin.VersionRequest{})
	if code := status.Code(err); err != nil && code != codes.Unimplemented && code != codes.PermissionDenied {
		return 0, fmt.Errorf("read the cluster version: %w", err)
	}
	return cmp.Or(info.Version6Revision, math.MaxInt64), nil
}

// keyKind tells items from data.
type keyKind int

const (
	kindData keyKind = iota
	kindItem
	// kindAmbiguous is that of a key in the form of an item that precedes the marks, unless --ambiguous-items decides.
	kindAmbiguous
)

// classifyKey takes a result of an itemMarkReader, or nil, which counts as data.
func (p *undoPlan) classifyKey(ctx context.Context, keyValue *mvccpb.KeyValue) (_ keyKind, err error) {
	if isItem(keyValue) {
		return kindItem, nil
	}
	if name, id := workqueue.ParseItemKey(keyValue.GetKey()); name == nil || len(id) == 0 || p.ambiguousChoice == ambiguousAsData {
		return kindData, nil
	}
	if p.lastUnmarkedRevision == 0 {
		if p.lastUnmarkedRevision, err = p.fetchLastUnmarkedRevision(ctx); err != nil {
			return kindData, err
		}
	}
	switch {
	case keyValue.CreateRevision > p.lastUnmarkedRevision:
		return kindData, nil
	case p.ambiguousChoice == ambiguousAsItems:
		return kindItem, nil
	}
	return kindAmbiguous, nil
}

// chooseStepLease returns the mark of the step that leads from after back to before, or 0 for a put or a deletion.
func (p *undoPlan) chooseStepLease(ctx context.Context, before, after *mvccpb.KeyValue) (int64, error) {
	// A key keeps its kind until it is deleted.
	if before == nil || before.CreateRevision == after.GetCreateRevision() {
		return 0, nil
	}
	beforeKind, beforeErr := p.classifyKey(ctx, before)
	afterKind, afterErr := p.classifyKey(ctx, after)
	switch err := cmp.Or(beforeErr, afterErr); {
	case err != nil:
		return 0, err
	case beforeKind == kindAmbiguous || afterKind == kindAmbiguous:
		return ambiguityStepLease, nil
	case beforeKind == kindItem && after == nil && p.submitsItems:
		return submissionStepLease, nil
	case beforeKind != afterKind:
		return omissionStepLease, nil
	}
	return 0, nil
}

// findOutcomeRevisions returns the revisions that have deleted an item which the plan does not bring back.
// A key that such a revision has created is that item's dead letter or result, and may be its only trace.
func (p *undoPlan) findOutcomeRevisions(ctx context.Context, targetRevision, lastRevision int64) (map[int64]bool, error) {
	revisions := map[int64]bool{}
	return revisions, p.compareRevisions(ctx, targetRevision, lastRevision, func(before, after *mvccpb.KeyValue) error {
		if before == nil || before.CreateRevision == after.GetCreateRevision() {
			return nil
		}
		if kind, err := p.classifyKey(ctx, before); err != nil || kind == kindData {
			return err
		}
		step, action, err := p.buildStep(ctx, before, after)
		if step != nil && !action.isWrite() {
			revisions[p.history.getItemDeletionRevision(before.Key)] = true
		}
		return err
	})
}

// buildOmissionError explains the omitted keys among counts, or returns nil if there is none.
func buildOmissionError(counts map[undoAction]int) (err error) {
	if counts[actionOmitItem] > 0 {
		err = fmt.Errorf("%d keys are listed as %s, because a put cannot restore an item of a queue. "+
			"--submit-items submits those that are absent, also completed ones, in key order and with the default priority and limits",
			counts[actionOmitItem], actionOmitItem)
	}
	if counts[actionOmitAmbiguous] > 0 {
		err = errors.Join(err, fmt.Errorf("%d keys are listed as %s, because before cluster version 6 "+
			"an item of a queue looks like data. Pass --ambiguous-items=items with --submit-items, or --ambiguous-items=data",
			counts[actionOmitAmbiguous], actionOmitAmbiguous))
	}
	return err
}

// No step writes a lease, so its Lease marks the steps of actionSubmit, actionOmitItem and actionOmitAmbiguous.
// The last two write nothing, but let the continuation of an interrupted run report their keys.
const (
	submissionStepLease = -1
	omissionStepLease   = -2
	ambiguityStepLease  = -3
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
