// Package keepalive implements the ordering and flow control of a LeaseKeepAlive call, for replicas and proxies.
package keepalive

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/api/coordinationpb"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// maxStartedRenewals of one stream are unanswered at a time. Further ones wait, and withhold its flow-control credit.
	maxStartedRenewals = 1024
	// maxQueuedRenewals ends a stream whose queue grows although its credit is withheld.
	maxQueuedRenewals = 1 << 17
	// minRepeatDelay is just below the interval at which etcd's Go client repeats an unanswered renewal.
	minRepeatDelay = 400 * time.Millisecond
	// responseTTLField is that of a LeaseKeepAliveResponse.
	responseTTLField = 3
)

// Renewer renews the leases of a Stream.
type Renewer interface {
	// StartRenewalLocked reports whether CompleteRenewal will follow for ordinal.
	// If not, it is called again after the next completion or AdvanceLocked.
	StartRenewalLocked(flushQueue *rpc.FlushQueue, leaseID int64, ordinal uint64) bool
}

// Stream answers the requests of a call in their order. A Renewer embeds it, and adds HandleClose to be an rpc.Receiver.
type Stream struct {
	Transport rpc.ServerStream
	Renewer   Renewer

	// Mutex guards the following fields, and is held in the methods that end in Locked.
	Mutex sync.Mutex
	// queuedIDs holds the requests that are not started.
	queuedIDs                   []int64
	startedCount, answeredCount uint64
	// startedIDs holds the requests from ordinal answeredCount to startedCount.
	startedIDs []int64
	// mergedOrdinals holds, by the ordinal of a renewal, the later requests that get its response too.
	mergedOrdinals map[uint64][]uint64
	// earlyResponses holds, by ordinal, the responses that have overtaken another.
	earlyResponses map[uint64][]byte
	// progressTime is that of the last response, or of the first request after all were answered.
	progressTime                       time.Duration
	isPaused, isHalfClosed, isFinished bool
}

// HandleMessage implements rpc.Receiver.
func (s *Stream) HandleMessage(flushQueue *rpc.FlushQueue, message []byte) {
	leaseID, err := wire.DecodeInt(message, wire.LeaseIDField)
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	switch {
	case s.isFinished:
	case err != nil:
		s.FinishLocked(flushQueue, err)
	case len(s.queuedIDs) == maxQueuedRenewals:
		s.FinishLocked(flushQueue, rpctypes.ErrGRPCRequestTooManyRequests)
	case len(s.queuedIDs) < maxStartedRenewals && s.isLateRepeatLocked(flushQueue, leaseID):
		// It starts at the next response, or with the next request for another lease.
		s.queuedIDs = append(s.queuedIDs, leaseID)
	case len(s.queuedIDs) > 0 || !s.tryStartLocked(flushQueue, leaseID, 0):
		s.queuedIDs = append(s.queuedIDs, leaseID)
		s.AdvanceLocked(flushQueue)
	}
}

// HandleHalfClose implements rpc.Receiver.
func (s *Stream) HandleHalfClose(flushQueue *rpc.FlushQueue) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	s.isHalfClosed = true
	s.AdvanceLocked(flushQueue)
}

// HandleWritable implements rpc.Receiver.
func (s *Stream) HandleWritable(flushQueue *rpc.FlushQueue) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	s.AdvanceLocked(flushQueue)
}

// isLateRepeatLocked reports whether leaseID has an unanswered renewal for which the client has waited for a while.
func (s *Stream) isLateRepeatLocked(flushQueue *rpc.FlushQueue, leaseID int64) bool {
	return len(s.startedIDs) > 0 && flushQueue.GetPollTime()-s.progressTime+flushQueue.GetInputDelay() >= minRepeatDelay &&
		slices.Contains(s.startedIDs, leaseID)
}

// tryStartLocked fails while the client does not read its responses, which bounds their memory. The last mergeableCount
// of startedIDs were started after this request arrived, so their responses also answer it.
func (s *Stream) tryStartLocked(flushQueue *rpc.FlushQueue, leaseID int64, mergeableCount int) bool {
	if s.isFinished || len(s.startedIDs) == maxStartedRenewals || !s.Transport.IsWritable() {
		return false
	}
	if index := slices.Index(s.startedIDs[len(s.startedIDs)-mergeableCount:], leaseID); index >= 0 {
		if s.mergedOrdinals == nil {
			s.mergedOrdinals = map[uint64][]uint64{}
		}
		ordinal := s.startedCount - uint64(mergeableCount-index)
		s.mergedOrdinals[ordinal] = append(s.mergedOrdinals[ordinal], s.startedCount)
	} else if !s.Renewer.StartRenewalLocked(flushQueue, leaseID, s.startedCount) {
		return false
	}
	if s.startedCount == s.answeredCount {
		s.progressTime = flushQueue.GetPollTime()
	}
	s.startedCount++
	s.startedIDs = append(s.startedIDs, leaseID)
	return true
}

// AdvanceLocked starts queued requests, adjusts flow control, and ends a stream that is done.
func (s *Stream) AdvanceLocked(flushQueue *rpc.FlushQueue) {
	for count := 0; len(s.queuedIDs) > 0 && s.tryStartLocked(flushQueue, s.queuedIDs[0], count); count++ {
		s.queuedIDs = s.queuedIDs[1:]
	}
	hasQueue := len(s.queuedIDs) > 0
	if hasQueue != s.isPaused {
		s.isPaused = hasQueue
		s.Transport.SetReceivePaused(flushQueue, hasQueue)
	}
	if s.isHalfClosed && !hasQueue && s.startedCount == s.answeredCount {
		s.FinishLocked(flushQueue, nil)
	}
}

// CompleteRenewal sends a copy of response in the order of the requests, or ends the stream if err is not nil.
// A client can ask for a response instead of a permission error, which concerns only one of its leases.
func (s *Stream) CompleteRenewal(flushQueue *rpc.FlushQueue, ordinal uint64, response [][]byte, err error) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	if errors.Is(rpctypes.Error(err), rpctypes.ErrPermissionDenied) && !s.isFinished &&
		s.Transport.GetMetadata(coordinationpb.RejectLeasesMetadataKey) == "true" {
		response = [][]byte{wire.AppendInt(nil, responseTTLField, coordinationpb.RejectedTTL)}
		err = nil
	}
	for _, mergedOrdinal := range s.mergedOrdinals[ordinal] {
		s.storeEarlyResponseLocked(mergedOrdinal, response)
	}
	delete(s.mergedOrdinals, ordinal)
	switch {
	case err != nil:
		s.FinishLocked(flushQueue, err)
	case ordinal != s.answeredCount:
		s.storeEarlyResponseLocked(ordinal, response)
	default:
		s.Transport.Send(flushQueue, response...)
		for s.answeredCount++; s.earlyResponses[s.answeredCount] != nil; s.answeredCount++ {
			s.Transport.Send(flushQueue, s.earlyResponses[s.answeredCount])
			delete(s.earlyResponses, s.answeredCount)
		}
		if s.answeredCount == s.startedCount {
			// The usual stream, with one renewal at a time, reuses its array.
			s.startedIDs = s.startedIDs[:0]
		} else {
			s.startedIDs = s.startedIDs[s.answeredCount-ordinal:]
		}
		s.progressTime = flushQueue.GetPollTime()
		s.AdvanceLocked(flushQueue)
	}
}

func (s *Stream) storeEarlyResponseLocked(ordinal uint64, response [][]byte) {
	if s.earlyResponses == nil {
		s.earlyResponses = map[uint64][]byte{}
	}
	s.earlyResponses[ordinal] = bytes.Join(response, nil)
}

// GetProgressLocked reports whether a started renewal is unanswered, and if so, since when the client has had no response.
func (s *Stream) GetProgressLocked() (isWaiting bool, progressTime time.Duration) {
	return s.startedCount > s.answeredCount, s.progressTime
}

// CountRequestsLocked returns the number of requests that have been started or queued.
func (s *Stream) CountRequestsLocked() uint64 { return s.startedCount + uint64(len(s.queuedIDs)) }

// FinishLocked ends the stream with the status of err, unless it has ended.
func (s *Stream) FinishLocked(flushQueue *rpc.FlushQueue, err error) {
	s.isFinished, s.queuedIDs = true, nil
	s.Transport.Finish(flushQueue, err)
}

// IsFinishedLocked reports whether FinishLocked has been called.
func (s *Stream) IsFinishedLocked() bool { return s.isFinished }
