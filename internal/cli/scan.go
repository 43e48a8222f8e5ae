package cli

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/client"
)

// The limit of a page counts keys, so it follows the size of the values read so far.
const (
	minPageKeyCount  = 8
	maxPageKeyCount  = 10000
	pageGrowthFactor = 16
	targetPageBytes  = 8 << 20
)

// rangeQuery selects one key or a prefix. A zero revision is the current one, and a zero limit is none.
type rangeQuery struct {
	key      string
	isPrefix bool
	revision int64
	limit    uint32
}

func (q rangeQuery) getBounds() (startKey, endKey string) {
	if q.isPrefix {
		return max(q.key, "\x00"), clientv3.GetPrefixRangeEnd(q.key)
	}
	return q.key, ""
}

// scanRange visits the keys of query in order, reading pages at one revision, which it returns.
func (o *connectionOptions) scanRange(ctx context.Context, client clientv3.KV, query rangeQuery, visit func(*mvccpb.KeyValue)) (int64, error) {
	startKey, endKey := query.getBounds()
	for visitedCount, pageLimit := int64(0), int64(minPageKeyCount); ; {
		if query.limit > 0 {
			pageLimit = min(pageLimit, int64(query.limit)-visitedCount)
		}
		requestCtx, cancel := o.newRequestContext(ctx)
		response, err := client.Get(requestCtx, startKey, clientv3.WithRange(endKey), clientv3.WithRev(query.revision), clientv3.WithLimit(pageLimit))
		cancel()
		if isTooLarge := status.Code(err) == codes.ResourceExhausted || errors.Is(err, context.DeadlineExceeded); isTooLarge && pageLimit > minPageKeyCount {
			pageLimit = minPageKeyCount
			continue
		}
		if err != nil {
			return 0, err
		}
		if query.revision == 0 {
			query.revision = response.Header.Revision
		}
		for _, keyValue := range response.Kvs {
			visit(keyValue)
		}
		visitedCount += int64(len(response.Kvs))
		if !response.More || visitedCount == int64(query.limit) {
			return query.revision, nil
		}
		startKey = string(response.Kvs[len(response.Kvs)-1].Key) + "\x00"
		fittingCount := pageLimit * targetPageBytes / int64(proto.Size((*etcdserverpb.RangeResponse)(response)))
		pageLimit = max(min(fittingCount, pageGrowthFactor*pageLimit, maxPageKeyCount), minPageKeyCount)
	}
}

// fetchRevision returns the current revision, with the permission to read prefix.
func (o *connectionOptions) fetchRevision(ctx context.Context, store *client.Client, prefix string) (int64, error) {
	return o.scanRange(ctx, store, rangeQuery{key: prefix, isPrefix: true, limit: 1}, func(*mvccpb.KeyValue) {})
}
