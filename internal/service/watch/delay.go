package watch

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quorate/internal/wire"
)

// maxDelayCheckInterval is the precision of delays. They are checked only while something is behind.
const maxDelayCheckInterval = 250 * time.Millisecond

// delayState is the part of a shard that bounds how late a watcher may be.
type delayState struct {
	// Every stream that has a backlog or is a blocked feed is in delayedStreams, or in the running check's uncheckedStreams.
	delayedStreams, uncheckedStreams queue[*stream]
	// pendingReport collects the result of that check.
	pendingReport *lagReport
	// delayCheckTime is the time of the next check, or 0.
	delayCheckTime time.Duration
	// revisionSamples has one element per check, for about the last stall timeout.
	revisionSamples []revisionSample
}

type revisionSample struct {
	time     time.Duration
	revision int64
}

func (s *stream) trackDelay() {
	if !s.isDelayTracked {
		s.isDelayTracked, s.shard.delayedStreams = true, append(s.shard.delayedStreams, s)
	}
}

// getDelay returns a lower bound of the time for which revision has been readable.
func (s *shard) getDelay(revision int64) time.Duration {
	index, _ := slices.BinarySearchFunc(s.revisionSamples, revision, func(sample revisionSample, revision int64) int { return cmp.Compare(sample.revision, revision) })
	if index == len(s.revisionSamples) {
		return 0
	}
	return s.now - s.revisionSamples[index].time
}

// checkDelays cuts off the watchers that are late by the stall timeout, and publishes the lagReport.
func (s *shard) checkDelays() {
	if s.pendingReport == nil && s.now >= s.delayCheckTime {
		s.startDelayCheck()
	}
	if s.pendingReport == nil {
		return
	}
	revision, _ := s.reader.GetRevisions()
	serveQueue(s, &s.uncheckedStreams, func(delayed *stream) {
		if delayed.isDelayTracked = false; delayed.isClosed || (delayed.backlog == nil && (delayed.feed == nil || delayed.feed.blockTime == 0)) {
			return
		}
		if delayed.trackDelay(); delayed.feed != nil {
			delayed.feed.checkDelay(s.pendingReport)
		} else {
			delayed.checkDelay(s.pendingReport, revision)
		}
	})
	if len(s.uncheckedStreams) == 0 {
		s.statistics.lagReport.Store(s.pendingReport)
		s.pendingReport = nil
	}
}

func (s *shard) startDelayCheck() {
	if len(s.delayedStreams) == 0 && s.position == s.endPosition {
		if s.delayCheckTime != 0 {
			s.delayState = delayState{}
			s.statistics.lagReport.Store(nil)
		}
		return
	}
	const checksPerTimeout = 8
	timeout := s.hub.options.StallTimeout
	s.delayCheckTime = s.now + min(maxDelayCheckInterval, timeout/checksPerTimeout+1)
	for len(s.revisionSamples) > 1 && s.now-s.revisionSamples[1].time >= timeout {
		s.revisionSamples = s.revisionSamples[1:]
	}
	revision, _ := s.reader.GetRevisions()
	s.revisionSamples = append(s.revisionSamples, revisionSample{s.now, revision})

	report := &lagReport{maxDelay: s.getDelay(s.position)}
	if previous := s.statistics.lagReport.Load(); previous != nil {
		report.watchers = make([]LaggingWatcher, 0, len(previous.watchers))
	}
	if report.maxDelay >= timeout {
		s.skipsScan = true
	}
	s.pendingReport, s.uncheckedStreams, s.delayedStreams = report, s.delayedStreams, nil
}

func (s *stream) checkDelay(report *lagReport, revision int64) {
	owner, lateCount := s.shard, 0
	isStalled := s.transport.GetWritableBytes() == 0
	for _, w := range s.watchers {
		if w.catchUp == nil || w.catchUp.isLate {
			continue
		}
		lag := max(revision+1-w.nextRevision, 0)
		if r := w.catchUp; r.startTime != 0 && lag < r.startLag {
			r.startTime, r.startLag = owner.now, lag
		}
		delay := min(owner.getDelay(w.nextRevision), owner.now-w.catchUp.startTime)
		if w.catchUp.isLate = delay >= owner.hub.options.StallTimeout; w.catchUp.isLate {
			lateCount++
			continue
		}
		report.maxDelay = max(report.maxDelay, delay)
		report.watchers = append(report.watchers, LaggingWatcher{
			Key: w.group.Key, End: w.group.End, ConnectionID: s.transport.GetConnectionID(),
			RevisionCount: lag, IsStalled: isStalled,
		})
	}
	if lateCount > 0 {
		owner.hub.options.Logger.Warn("cutting off late watchers", "connection", s.transport.GetConnectionID(), "watchers", lateCount)
		owner.statistics.resyncCount.Add(uint64(lateCount))
		if s.hasLateWatchers = true; s.getTransfer() == nil {
			s.cutOffLateWatchers()
		}
	}
}

func (s *stream) cutOffLateWatchers() {
	if !s.hasLateWatchers {
		return
	}
	s.hasLateWatchers = false
	reason := fmt.Sprintf("%s of %v", wire.LateWatchReason, s.shard.hub.options.StallTimeout)
	for _, w := range slices.Backward(s.watchers) {
		if w.catchUp != nil && w.catchUp.isLate {
			w.cutOffWatcher(w.nextRevision, reason)
		}
	}
}
