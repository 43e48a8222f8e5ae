package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
)

// maxProbedItemCount is the number of items of the queue whose IDs isDenialOfItem tries, at one commit each.
const maxProbedItemCount = 32

var errItemDenied = errors.New("the keys of other items are permitted")

// isDenialOfItem reports whether operations are denied, but would be permitted with the ID of another item in their
// keys. Without that evidence, further jobs may be denied too.
func (j *Job) isDenialOfItem(ctx context.Context, operations []*coordinationpb.Operation) bool {
	if !isPermissionDenied(j.checkPermission(ctx, operations, j.ID)) {
		return false
	}
	for _, id := range j.queue.listRecentIDs(ctx) {
		if err := j.checkPermission(ctx, operations, id); !isPermissionDenied(err) {
			return err == nil
		}
	}
	return false
}

// listRecentIDs returns the ID of the last completed item, and those of some queued ones if it can read them.
func (q *Queue) listRecentIDs(ctx context.Context) (ids []string) {
	if id := q.lastCompletedID.Load(); id != nil {
		ids = append(ids, *id)
	}
	prefix := q.name + "/items/"
	items, err := q.client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(),
		clientv3.WithLimit(maxProbedItemCount))
	if err != nil {
		return ids
	}
	for _, item := range items.Kvs {
		ids = append(ids, strings.TrimPrefix(string(item.Key), prefix))
	}
	return ids
}

// checkPermission returns nil if the user may apply operations with id in the place of the job's ID. It writes
// nothing: a transaction needs the permissions for both branches, and one without comparisons never runs the second.
func (j *Job) checkPermission(ctx context.Context, operations []*coordinationpb.Operation, id string) error {
	replaceID := func(key []byte) string {
		if index := bytes.LastIndex(key, []byte(j.ID)); index >= 0 {
			key = slices.Concat(key[:index], []byte(id), key[index+len(j.ID):])
		}
		return string(key)
	}
	var deletions []clientv3.Op
	for _, operation := range operations {
		// A put needs the same permission as the deletion of its key.
		deletion := clientv3.OpDelete(replaceID(operation.GetRequestPut().GetKey()))
		if keyRange := operation.GetRequestDeleteRange(); keyRange != nil {
			deletion = clientv3.OpDelete(replaceID(keyRange.Key), clientv3.WithRange(replaceID(keyRange.RangeEnd)))
		}
		deletions = append(deletions, deletion)
	}
	_, err := j.client.Txn(ctx).Else(deletions...).Commit()
	return err
}
