package watch

import (
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/internal/kv"
	"quorate/internal/wire"
)

// Refusals with etcd's texts.
const (
	errEmptyRange       RefusalError = "mvcc: watcher range is empty"
	errDuplicateWatchID RefusalError = "mvcc: duplicate watch ID provided on the WatchStream"
)

// CompactedReason is the cancel_reason of a watcher whose cursor has left the history.
const CompactedReason = "etcdserver: mvcc: required revision has been compacted"

// maxRangeBytes admits the prefix range of the longest key, and keeps a feed request below the 4 MiB limit of a message.
const maxRangeBytes = 3 << 20

// Selector holds everything that determines the bytes of a watcher's events.
type Selector struct {
	// Key and End follow etcd's convention.
	Key, End                                 string
	ExcludesPut, ExcludesDelete, HasPrevious bool
}

// ExcludesType reports whether a filter drops event.
func (s *Selector) ExcludesType(event *kv.Event) bool {
	return (event.IsDelete && s.ExcludesDelete) || (!event.IsDelete && s.ExcludesPut)
}

// ContainsKey reports whether key lies in the range.
func (s *Selector) ContainsKey(key []byte) bool {
	if s.End == "" {
		return string(key) == s.Key
	}
	return string(key) >= s.Key && isBelowEnd(key, s.End)
}

// OverlapsRange reports whether some key lies in both ranges.
func (s *Selector) OverlapsRange(key, end []byte) bool {
	return s.ContainsKey(key) || kv.IsKeyInRange([]byte(s.Key), key, end)
}

// normalizeRange replaces an empty key with the smallest key, and refuses a range that no state could accept.
func (s *Selector) normalizeRange() error {
	if s.Key == "" {
		s.Key = "\x00"
	}
	if size := len(s.Key) + len(s.End); size > maxRangeBytes {
		return RefusalError(fmt.Sprintf("quorate: key and range_end have %d bytes, above the watch range limit of %d", size, maxRangeBytes))
	}
	if s.End != "" && s.End != unboundedEnd && s.Key >= s.End {
		return errEmptyRange
	}
	return nil
}

type requestKind uint8

const (
	ignoredRequest requestKind = iota
	createRequest
	cancelRequest
	progressRequest
	resumeRequest
	// identifyRequest has the Session verify its token for an arbitrary key. It has no response.
	identifyRequest
)

// request is a WatchRequest, or its counterpart on a feed.
type request struct {
	// message is a WatchRequest that is not decoded yet.
	message []byte
	kind    requestKind
	// id is the watch ID or the subscription ID.
	id            int64
	selector      Selector
	startRevision int64
	// token, tokenProof and session identify the subscriber of a feed.
	token      string
	tokenProof wire.TokenProof
	session    Session

	allowsFragments, needsNotices, needsBarrier, isKnownCaller bool

	// size is the request's share of stream.queuedBytes.
	size int
	// A request is answered once isPrepared is set and the shard has reached minPosition.
	isPrepared  bool
	minPosition int64
	approval    Approval
}

// decodeMessage does nothing if r has no message.
func (r *request) decodeMessage() error {
	if len(r.message) == 0 {
		return nil
	}
	var decoded etcdserverpb.WatchRequest
	if err := proto.Unmarshal(r.message, &decoded); err != nil {
		return status.Errorf(codes.Internal, "decode WatchRequest: %v", err)
	}
	switch r.message = nil; union := decoded.RequestUnion.(type) {
	case *etcdserverpb.WatchRequest_CreateRequest:
		r.convertCreateRequest(union.CreateRequest)
	case *etcdserverpb.WatchRequest_CancelRequest:
		r.kind, r.id = cancelRequest, union.CancelRequest.GetWatchId()
	case *etcdserverpb.WatchRequest_ProgressRequest:
		r.kind = progressRequest
	}
	return nil
}

func (r *request) convertCreateRequest(create *etcdserverpb.WatchCreateRequest) {
	*r = request{
		kind: createRequest, id: create.WatchId, startRevision: create.StartRevision, size: r.size,
		selector:        Selector{Key: string(create.Key), End: string(create.RangeEnd), HasPrevious: create.PrevKv},
		allowsFragments: create.Fragment, needsNotices: create.ProgressNotify, needsBarrier: create.StartRevision == 0,
	}
	for _, filter := range create.Filters {
		switch filter {
		case etcdserverpb.WatchCreateRequest_NOPUT:
			r.selector.ExcludesPut = true
		case etcdserverpb.WatchCreateRequest_NODELETE:
			r.selector.ExcludesDelete = true
		}
	}
	if r.approval.Err = r.selector.normalizeRange(); r.startRevision < 0 {
		r.approval.Err = RefusalError(CompactedReason)
	}
}

// isCredentialRefusal reports whether a new token could prevent err.
func isCredentialRefusal(err error) bool {
	return errors.Is(err, RefusalError(rpctypes.ErrGRPCInvalidAuthToken.Error())) || errors.Is(err, RefusalError(rpctypes.ErrGRPCUserEmpty.Error()))
}
