package watch

import (
	"bytes"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Refusals with etcd's texts.
const (
	errEmptyRange       RefusalError = "mvcc: watcher range is empty"
	errDuplicateWatchID RefusalError = "mvcc: duplicate watch ID provided on the WatchStream"
)

// CompactedReason is the cancel_reason of a watcher whose cursor has left the history.
const CompactedReason = "etcdserver: mvcc: required revision has been compacted"

// Request asks for a new watch.
type Request = etcdserverpb.WatchCreateRequest

// normalizeRequest replaces an empty key with the smallest key, and refuses a request that no state could accept.
func normalizeRequest(request *Request) error {
	if len(request.Key) == 0 {
		request.Key = []byte{0}
	}
	if request.StartRevision < 0 {
		return RefusalError(CompactedReason)
	}
	if end := request.RangeEnd; len(end) > 0 && string(end) != unboundedEnd && bytes.Compare(request.Key, end) >= 0 {
		return errEmptyRange
	}
	return nil
}

// selector holds everything that determines the bytes of a watcher's events.
type selector struct {
	key, end       string
	excludesPut    bool
	excludesDelete bool
	hasPrevious    bool
	feedMode       feedMode
}

func newSelector(request *Request, mode feedMode) selector {
	result := selector{key: string(request.Key), end: string(request.RangeEnd), hasPrevious: request.PrevKv, feedMode: mode}
	for _, filter := range request.Filters {
		switch filter {
		case etcdserverpb.WatchCreateRequest_NOPUT:
			result.excludesPut = true
		case etcdserverpb.WatchCreateRequest_NODELETE:
			result.excludesDelete = true
		}
	}
	return result
}

// feedMode is the value of a stream's wire.FeedMetadataKey.
type feedMode uint8

const (
	feedNone feedMode = iota
	feedPlain
	feedCompressed
)
