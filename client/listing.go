package client

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

const (
	pageKeyCount = 1000
	// maxListingDelay bounds the backoff between listings. Clients that have failed together share a link or a replica.
	maxListingDelay = 4 * time.Second
)

// listing reads the state of a range at one revision, in pages. Its context must be bound to one cluster.
type listing struct {
	client        *Client
	key, rangeEnd string
	// expectsCompaction skips the attempt to read all pages at one revision, which a compaction would waste.
	expectsCompaction bool
}

// readValues returns the values and their revision. It succeeds even if the pages take longer than the history lasts.
func (l listing) readValues(ctx context.Context) (map[string]string, int64, error) {
	firstAttempt := l.readPinnedValues
	if l.expectsCompaction {
		firstAttempt = l.readValuesWithWatch
	}
	values, revision, err := firstAttempt(ctx)
	for delay := maxRetryDelay; errors.Is(rpctypes.Error(err), rpctypes.ErrCompacted); delay = increaseListingDelay(delay) {
		if !sleepUnlessDone(ctx, chooseRetryDelay(delay, 0)) {
			return nil, 0, context.Cause(ctx)
		}
		values, revision, err = l.readValuesWithWatch(ctx)
	}
	return values, revision, err
}

func (l listing) readPinnedValues(ctx context.Context) (map[string]string, int64, error) {
	values := map[string]string{}
	revision, err := l.readPages(ctx, true, values)
	return values, revision, err
}

func increaseListingDelay(delay time.Duration) time.Duration { return min(2*delay, maxListingDelay) }

// readPages fills values, and returns the revision of the last page. If isPinned, all have that of the first.
func (l listing) readPages(ctx context.Context, isPinned bool, values map[string]string) (int64, error) {
	request := &etcdserverpb.RangeRequest{Key: []byte(l.key), RangeEnd: []byte(l.rangeEnd), Limit: pageKeyCount}
	for revision := int64(0); ; {
		response, err := l.client.rawKV.Range(ctx, request)
		if err == nil {
			err = checkRevision(response.Header.Revision, revision)
		}
		if err != nil {
			return 0, err
		}
		if request.Revision == 0 {
			revision = response.Header.Revision
		}
		if isPinned {
			request.Revision = revision
		}
		for _, stored := range response.Kvs {
			values[string(stored.Key)] = string(stored.Value)
		}
		if !response.More {
			return revision, nil
		}
		request.Key = []byte(string(response.Kvs[len(response.Kvs)-1].Key) + "\x00")
	}
}

// readValuesWithWatch reads each page at the current revision, which no compaction removes. A watch covers the
// revisions from before the first page to at least the last page. A key without an event has one value at all of
// them, so its page is valid. For any other key, the last event replaces the page.
func (l listing) readValuesWithWatch(ctx context.Context) (map[string]string, int64, error) {
	start, err := l.client.rawKV.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(l.key), CountOnly: true})
	if err != nil {
		return nil, 0, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startRevision := start.Header.Revision
	values := map[string]string{}
	// It receives the revision of the last page.
	pageRevisions := make(chan int64, 1)
	var pageReader sync.WaitGroup
	pageReader.Go(func() {
		revision, err := l.readPages(ctx, false, values)
		if err != nil {
			cancel(err)
			return
		}
		pageRevisions <- revision
	})

	lastEvents := map[string]*mvccpb.Event{}
	requiredRevision := int64(math.MaxInt64)
	w := &watcher{
		key: []byte(l.key), rangeEnd: []byte(l.rangeEnd),
		revision: startRevision, observedRevision: startRevision, waitsAtWatchLimit: true,
	}
	w.handleEvents = func(events []*mvccpb.Event) (isDone bool) {
		for _, event := range events {
			lastEvents[string(event.Kv.Key)] = event
		}
		select {
		case requiredRevision = <-pageRevisions:
		default:
		}
		return w.revision >= requiredRevision
	}
	err = l.client.connection.runWatcher(ctx, w)
	cancel(nil)
	pageReader.Wait()
	if err != nil {
		return nil, 0, err
	}
	for _, event := range lastEvents {
		applyEvent(values, event)
	}
	return values, w.revision, nil
}

func applyEvent(values map[string]string, event *mvccpb.Event) {
	if event.Type == mvccpb.Event_DELETE {
		delete(values, string(event.Kv.Key))
	} else {
		values[string(event.Kv.Key)] = string(event.Kv.Value)
	}
}
