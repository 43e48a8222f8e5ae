package watch

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/transport/rpc"
)

// identificationInterval is the period of identifyStreams. Most streams have a watch by then, and cause no further request.
const identificationInterval = 500 * time.Millisecond

// errPermissionDenied refuses a caller whose token is valid.
var errPermissionDenied = RefusalError(rpctypes.ErrGRPCPermissionDenied.Error())

// scheduleIdentification makes a Watch stream outlive the expiry of its token even if it has no watch before.
func (s *stream) scheduleIdentification() {
	if s.isClosed || s.feed != nil || (s.transport.GetMetadata(rpctypes.TokenFieldNameGRPC) == "" && s.transport.GetMetadata(rpctypes.TokenFieldNameSwagger) == "") {
		return
	}
	owner := s.shard
	if owner.unidentifiedStreams == nil {
		owner.unidentifiedStreams = map[*stream]struct{}{}
		owner.executor.PostTaskAfter(identificationInterval, rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) { owner.postTask(flushQueue, owner.identifyStreams) }))
	}
	owner.unidentifiedStreams[s] = struct{}{}
}

func (s *shard) identifyStreams() {
	maps.DeleteFunc(s.unidentifiedStreams, func(open *stream, _ struct{}) bool { return open.wasAuthorized })
	streams := slices.SortedFunc(maps.Keys(s.unidentifiedStreams), func(left, right *stream) int { return int(left.shardIndex - right.shardIndex) })
	s.unidentifiedStreams = nil
	for _, open := range streams {
		if len(open.requests) > 0 {
			open.scheduleIdentification()
		} else {
			open.postRequest(s.flushQueue, &request{kind: identifyRequest, selector: Selector{Key: "\x00"}}, 0, nil)
		}
	}
}
