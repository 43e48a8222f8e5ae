package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
)

var errOtherOperations = errors.New("the revision that has deleted the claim lacks the operations of the completion")

// completionProof finds a completion in the history. The current state proves none, because another process can
// release or transfer a claim in the name of its lease, and a successor can then complete the item.
// python/src/quorate/_completion_proof.py has the same algorithm.
type completionProof struct {
	kv      etcdserverpb.KVClient
	request *coordinationpb.CompleteRequest
	itemKey []byte
}

// isApplied reports whether one revision up to currentRevision has deleted the worker from the request's lease, has
// deleted its item, and has applied its operations. It fails if that revision is compacted.
func (p completionProof) isApplied(ctx context.Context, currentRevision int64) (bool, error) {
	revision, err := p.findWorkerDeletion(ctx, currentRevision)
	if err != nil {
		return false, err
	}
	worker, err := p.readVersion(ctx, p.request.Key, revision-1)
	if err != nil || worker.CreateRevision != p.request.Token || worker.Lease != p.request.Lease {
		return false, err
	}
	itemBefore, beforeErr := p.readVersion(ctx, p.itemKey, revision-1)
	itemAfter, afterErr := p.readVersion(ctx, p.itemKey, revision)
	err = cmp.Or(beforeErr, afterErr)
	if err != nil || itemBefore.ModRevision != p.request.ItemRevision || itemAfter.CreateRevision != 0 {
		return false, err
	}
	operations := omitDeletedPuts(p.request.Operations)
	for _, operation := range operations {
		if err := p.checkOperation(ctx, operation, countPutsInRange(operations, operation), revision); err != nil {
			return false, err
		}
	}
	return true, nil
}

// findWorkerDeletion returns the first readable revision without the worker, or currentRevision if it still exists.
// It uses a binary search, because a watch can be refused.
func (p completionProof) findWorkerDeletion(ctx context.Context, currentRevision int64) (int64, error) {
	low, high := p.request.Token, currentRevision
	for high-low > 1 {
		middle := low + (high-low)/2
		worker, err := p.readVersion(ctx, p.request.Key, middle)
		switch {
		case errors.Is(rpctypes.Error(err), rpctypes.ErrCompacted) || worker.CreateRevision == p.request.Token:
			low = middle
		case err != nil:
			return 0, err
		default:
			high = middle
		}
	}
	return high, nil
}

// readVersion returns the zero value for an absent key, and with an error.
func (p completionProof) readVersion(ctx context.Context, key []byte, revision int64) (*mvccpb.KeyValue, error) {
	response, err := p.kv.Range(ctx, &etcdserverpb.RangeRequest{Key: key, Revision: revision, KeysOnly: true})
	if len(response.GetKvs()) == 0 {
		return &mvccpb.KeyValue{}, err
	}
	return response.Kvs[0], nil
}

// omitDeletedPuts returns operations without the puts that a later one deletes. As in etcd, only a deletion without an
// upper bound may overlap a put.
func omitDeletedPuts(operations []*coordinationpb.Operation) (remaining []*coordinationpb.Operation) {
	for _, operation := range operations {
		remaining = slices.DeleteFunc(remaining, func(earlier *coordinationpb.Operation) bool {
			return isPutInRange(earlier, operation)
		})
		remaining = append(remaining, operation)
	}
	return remaining
}

func countPutsInRange(operations []*coordinationpb.Operation, deletion *coordinationpb.Operation) (putCount int64) {
	for _, operation := range operations {
		if isPutInRange(operation, deletion) {
			putCount++
		}
	}
	return putCount
}

// isPutInRange reports whether operation is a put, and other is a deletion that includes its key.
func isPutInRange(operation, other *coordinationpb.Operation) bool {
	put, deletion := operation.GetRequestPut(), other.GetRequestDeleteRange()
	return put != nil && deletion != nil && kv.IsKeyInRange(put.Key, deletion.Key, deletion.RangeEnd)
}

// checkOperation accepts an operation whose keys the user may only write. A deletion must leave putCount keys.
func (p completionProof) checkOperation(
	ctx context.Context, operation *coordinationpb.Operation, putCount, revision int64,
) error {
	put := operation.GetRequestPut()
	read := &etcdserverpb.RangeRequest{Key: put.GetKey(), Revision: revision}
	if deletion := operation.GetRequestDeleteRange(); deletion != nil {
		read.Key = deletion.Key
		read.RangeEnd = deletion.RangeEnd
		read.CountOnly = true
	}
	response, err := p.kv.Range(ctx, read)
	switch {
	case errors.Is(rpctypes.Error(err), rpctypes.ErrPermissionDenied):
		return nil
	case err != nil || put == nil && response.Count == putCount:
		return err
	case len(response.Kvs) == 1 && response.Kvs[0].ModRevision == revision && bytes.Equal(response.Kvs[0].Value, put.Value):
		return nil
	}
	return errOtherOperations
}
